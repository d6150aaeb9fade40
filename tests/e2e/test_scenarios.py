"""Runs short scenarios. Rates and stalls depend on the machine, so only the data is judged."""

import json
import os
import re
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, REPOSITORY, connect_nbd, get_socket_path, run_flowdisk

LOAD_PROGRAM = BUILD_DIRECTORY / "flowdisk-load"

SCENARIO = """
duration = 8
drain_timeout = 90
fault = [{faults}]
cluster = {{ servers = 3, hosts = 2, coordinators = 2, managers = 1, etcd = 1 }}

[[group]]
name = "contended"
count = 2
rate = 300
size = "1M"
sizes = ["512:40", "8K:50", "100K:10"]
zipf = 1.1
write_share = 0.45
trim_share = 0.02
zero_share = 0.02

[[group]]
name = "busy"
count = 2
limit = 500
working_set = "1M"
write_share = 0.5

[[group]]
name = "virtio"
protocol = "vhost-user"
count = 2
limit = 500
queue_depth = 64
working_set = "256K"
sizes = ["512:40", "8K:50", "100K:10"]
write_share = 0.45
trim_share = 0.02
zero_share = 0.02
flush_share = 0.02

[[group]]
name = "archive"
count = 2
rate = 5
size = "4M"
"""

TIMELINES = {
    "wiped_servers": [
        "time = 1, action = 'wipe', nodes = 'server-0'",
        "time = 2, action = 'start', nodes = 'server-0'",
        "time = 5, action = 'wait-ready'",
        "time = 5, action = 'wipe', nodes = 'server-1'",
    ],
    "lost_paths_and_paused_server": [
        "time = 1, action = 'cut-path', nodes = 'host-0'",
        "time = 2, action = 'kill', nodes = 'coordinator-0'",
        "time = 3, action = 'pause', nodes = 'server-2'",
        "time = 6, action = 'resume', nodes = 'server-2'",
        "time = 6, action = 'restore-path', nodes = 'host-0'",
    ],
    "paused_host_loses_its_disks": [
        "time = 1, action = 'pause', nodes = 'host-0'",
        "time = 1.5, action = 'move', nodes = 'host-0', destination = 'host-1'",
        "time = 6, action = 'resume', nodes = 'host-0'",
    ],
    "every_process_killed": [
        "time = 2, action = 'kill', nodes = 'all', outage = true",
        "time = 2.5, action = 'start', nodes = 'all'",
    ],
}


def write_scenario(directory, steps=()):
    path = directory / "scenario.toml"
    path.write_text(SCENARIO.format(faults=", ".join("{" + step + "}" for step in steps)))
    return path


def run_and_judge(output_directory, *arguments):
    """Returns the status of each promise, and the figures."""
    # In a session of their own, the nodes do not share their CPU time with the other tests.
    command = [LOAD_PROGRAM, *arguments, "--output", output_directory]
    process = subprocess.run(command, start_new_session=True)
    assert process.returncode in (0, 1)
    result = json.loads((output_directory / "result.json").read_text())
    return {promise["name"]: promise["status"] for promise in result["promises"]}, result["figures"]


@pytest.mark.parametrize("timeline", TIMELINES)
def test_faults_cause_no_error_or_wrong_sector(tmp_path, timeline):
    scenario = write_scenario(tmp_path, TIMELINES[timeline])
    statuses, figures = run_and_judge(tmp_path, "run", scenario)
    assert (statuses["P1"], statuses["P2"]) == ("held", "held")
    assert (figures["errors"], figures["unanswered"]) == (0, 0)
    assert figures["verified_sectors"] >= 12 * 2048


def test_starved_nodes_are_paused_and_their_disks_are_not_on_quiet_hosts(tmp_path):
    step = "action = 'starve', nodes = ['server-0', 'host-0'], speed = 0.5, pause_ms = 200"
    arguments = ["run", write_scenario(tmp_path, [step])]
    for name, host in [("starved", "host-0"), ("quiet", "host-1")]:
        arguments.append(f"--set=group.{name}={{count=1, reservation=10, hosts='{host}'}}")
    statuses, figures = run_and_judge(tmp_path, *arguments)
    assert (statuses["P1"], statuses["P2"]) == ("held", "held")
    assert (figures["errors"], figures["unanswered"]) == (0, 0)
    assert figures["longest_stall_seconds"] >= 0.2
    assert {name for name in figures if name.startswith("quiet")} == {
        "quiet_windows_met_share",
        "quiet_windows_met_share.quiet",
    }


def test_separate_machines_have_their_own_addresses(tmp_path, capfd):
    step = "action = 'command', arguments = ['server', 'list', '--json']"
    scenario = write_scenario(tmp_path, [step])
    statuses, _ = run_and_judge(tmp_path, "run", scenario, "--set=cluster.separate_machines=true")
    assert (statuses["P1"], statuses["P2"]) == ("held", "held")
    assert len(set(re.findall(r'"(127[.\d]+):\d+"', capfd.readouterr().err))) == 3


def test_merged_summaries_expose_a_sector_that_another_client_overwrote(tmp_path, start_cluster):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    scenario = write_scenario(tmp_path)
    subprocess.run([LOAD_PROGRAM, "provision", scenario], env=cluster.environment, check=True)
    uri = cluster.run_json("disk", "show", "archive-0")["nbd_uri"]
    directory = Path(get_socket_path(uri)).parent.with_name("{host}")
    start_time = time.time() + 10
    command = [LOAD_PROGRAM, "generate", scenario, f"--start={start_time}"]
    command += ["--socket-directory", directory]
    summaries = [tmp_path / "host-0", tmp_path / "host-1"]
    generators = [
        subprocess.Popen([*command, "--host", path.name, "--output", path]) for path in summaries
    ]
    time.sleep(start_time - time.time())
    with connect_nbd(uri) as handle:
        handle.pwrite(bytes(512), 4096)
    assert [generator.wait() for generator in generators] == [0, 0]

    statuses, figures = run_and_judge(tmp_path, "judge", scenario, *summaries)
    assert (statuses["P1"], statuses["coverage"], figures["lost_sectors"]) == ("broken", "held", 1)
    statuses, _ = run_and_judge(tmp_path, "judge", scenario, summaries[1])
    assert (statuses["P1"], statuses["coverage"]) == ("held", "broken")

    image = tmp_path / "rates.svg"
    subprocess.run(
        [REPOSITORY / "tools/check/plot.py", tmp_path / "result.json", image], check=True
    )
    assert "contended" in image.read_text()


def test_interrupted_run_removes_its_cluster(tmp_path):
    command = [LOAD_PROGRAM, "run", write_scenario(tmp_path), "--set", "duration=600", "--live"]
    with tempfile.TemporaryDirectory() as directory:
        environment = {**os.environ, "TMPDIR": directory}
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
            assert b"archive-0" in process.stdout.readline()
            process.send_signal(signal.SIGINT)
            assert process.wait() == 2
        assert os.listdir(directory) == []


def test_nodes_share_the_session_of_the_load_generator(tmp_path):
    command = [LOAD_PROGRAM, "run", write_scenario(tmp_path), "--set", "duration=600", "--live"]
    with tempfile.TemporaryDirectory() as directory:
        environment = {**os.environ, "TMPDIR": directory}
        with subprocess.Popen(
            command, env=environment, stdout=subprocess.PIPE, start_new_session=True
        ) as process:
            try:
                process.stdout.readline()
                (cluster_directory,) = Path(directory).iterdir()
                nodes = run_flowdisk("cluster", "ps", "--json", dir=cluster_directory).stdout
                assert {os.getsid(node["pid"]) for node in json.loads(nodes)} == {process.pid}
            finally:
                process.send_signal(signal.SIGINT)
