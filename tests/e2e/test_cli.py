"""The commands and their errors."""

import os
import signal

import nbd
import pytest
from local_cluster import run_flowdisk, wait_until
from verified_workload import VerifiedWorkload, verify_contents, write_random_contents


def assert_one_line_error(result, *expected_parts):
    assert result.returncode == 1 and result.stdout == ""
    assert result.stderr.count("\n") == 1
    for part in expected_parts:
        assert part in result.stderr


def get_flow(cluster, disk_name):
    return next(flow for flow in cluster.run_json("flow", "list") if flow["disk"] == disk_name)


def test_disk_lifecycle(shared_cluster):
    run = shared_cluster.run
    run("disk", "create", "life", size="1.5GiB", reservation=100, bandwidth="200M", weight=7)
    run("disk", "set-policy", "life", limit=900)
    run("disk", "resize", "life", size="2T")
    uri = shared_cluster.attach_disk("life", "host-1")
    disk = shared_cluster.run_json("disk", "show", "life")
    expected = {"reservation": 100, "limit": 900, "bandwidth": 200 << 20, "weight": 7}
    assert disk == disk | expected | {"size_bytes": 2 << 40, "host": "host-1", "nbd_uri": uri}
    assert "\nreserved space no\n" in run("disk", "show", "life").stdout
    row = next(line for line in run("disk", "list").stdout.splitlines() if line.startswith("life"))
    assert row.split()[:8] == ["life", "2T", "host-1", "-", "100", "900", "200M/s", "7"]
    assert_one_line_error(run("disk", "attach", "life", host="host-0", check=False), "host-1")
    assert_one_line_error(run("disk", "delete", "life", check=False), "life")
    run("disk", "detach", "life")
    run("disk", "delete", "life")
    assert_one_line_error(run("disk", "show", "life", check=False), "life")


def test_named_policy_applies_to_its_disks(shared_cluster):
    run = shared_cluster.run
    run("policy", "create", "gold", reservation=50, limit=500)
    run("disk", "create", "member", size="1G", policy="gold")
    run("policy", "set", "gold", limit=700)
    disk = shared_cluster.run_json("disk", "show", "member")
    assert (disk["reservation"], disk["limit"]) == (50, 700)
    assert "gold" in run("policy", "list").stdout
    assert_one_line_error(run("policy", "delete", "gold", check=False), "gold")


def test_listing_returns_every_page(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    names = [f"disk-{index:05}" for index in range(5100)]
    entries = ",".join(f'{{"name": "{name}", "size_bytes": 512}}' for name in names)
    (tmp_path / "disks.json").write_text(f'{{"disks": [{entries}]}}')
    cluster.run("api", "POST", "/v1/bulk/create", data=tmp_path / "disks.json")
    assert [disk["name"] for disk in cluster.run_json("disk", "list")] == names


@pytest.mark.parametrize(
    "command, expected_parts",
    [
        ("disk create bad --size 10X", ["--size", "10X"]),
        ("disk create bad --size 0", ["--size", "'0'"]),
        ("disk create bad --size 1000", ["size", "1000"]),
        ("disk create bad", ["--size"]),
        ("disk create ../bad --size 1G", ["NAME", "../bad"]),
        ("disk create a\nb --size 1G", ["NAME", "a b"]),
        ("disk create bad --size 1G --limit -5", ["--limit", "-5"]),
        ("disk create bad --size 1G --limit 2,000", ["--limit", "2,000"]),
        ("disk create bad --size 1G --limit 1 --limit 2", ["--limit"]),
        ("disk create bad --size 1G --bandwidth 200Mb", ["--bandwidth", "200Mb", "bits"]),
        ("disk create bad --size 1G --reservation 2k --limit 1.5k", ["2000", "1500"]),
        ("disk create bad --size 1G --weight 0", ["weight", "0"]),
        ("disk create bad --size 1G --reservation 200 --limit 100", ["reservation", "200", "100"]),
        ("disk create bad --size 1G --reservation 9000000", ["9000000", "overcommit"]),
        ("disk create bad --size 1G --policy missing", ["policy", "missing"]),
        ("disk create bad --size 1G --reservaton 5", ["--reservaton"]),
        ("flow list --status fine", ["status", "fine"]),
        ("disk", ["subcommand"]),
        ("dsk list", ["'dsk'", "disk"]),
        ("disk list extra", ["extra"]),
        ("disk --force list", ["--force"]),
        ("server", ["--config", "drain"]),
        ("disk set-policy bad", ["bad", "--limit"]),
        ("api GET /v1/disks/a\tb", ["PATH", "percent-encoded"]),
        ("status --config /nonexistent", ["/nonexistent"]),
    ],
)
def test_bad_input_is_named_and_changes_nothing(shared_cluster, command, expected_parts):
    assert_one_line_error(shared_cluster.run(*command.split(" "), check=False), *expected_parts)
    assert "bad" not in [disk["name"] for disk in shared_cluster.run_json("disk", "list")]


@pytest.mark.parametrize(
    "option, value", [("--servers", "1"), ("--server-size", "1K"), ("--set", "colour")]
)
def test_bad_cluster_option_creates_nothing(tmp_path, option, value):
    result = run_flowdisk("cluster", "up", option, value, dir=tmp_path / "pool", check=False)
    assert_one_line_error(result, option, value)
    assert not any(tmp_path.iterdir())


def test_failed_first_start_leaves_only_logs(tmp_path):
    without_etcd = {"PATH": str(tmp_path)}
    result = run_flowdisk("cluster", "up", dir=tmp_path, environment=without_etcd, check=False)
    assert_one_line_error(result, "etcd-server")
    assert [path.name for path in tmp_path.iterdir()] == ["logs"]


def test_bad_fault_command_affects_no_node(shared_cluster):
    control = shared_cluster.control
    assert_one_line_error(control("wipe", "server-0", "server-9", check=False), "server-9")
    assert_one_line_error(control("slow", "host-0", speed=0.5, check=False), "host-0")
    assert_one_line_error(control("slow", "server-0", speed="nan", check=False), "--speed", "nan")
    assert_one_line_error(control("up", servers=5, check=False), "--servers", "5")
    assert {node["state"] for node in shared_cluster.list_nodes()} == {"running"}


@pytest.mark.parametrize(
    "command, expected",
    [
        ("status", "3/3 servers"),
        ("server list", "server-2"),
        ("server show server-1", "server-1"),
        ("host list", "host-1"),
        ("coordinator list", "coordinator-1"),
        ("event list", "leader_elected"),
    ],
)
def test_listing_as_text(shared_cluster, command, expected):
    assert expected in shared_cluster.run(*command.split()).stdout


def test_top_shows_why_a_flow_is_throttled(shared_cluster):
    def get_last_column():
        return shared_cluster.run("top", count=1, search="throttled").stdout.split()[-1]

    with VerifiedWorkload(shared_cluster.create_attached_disk("throttled")):
        shared_cluster.run("disk", "set-policy", "throttled", limit=5)
        wait_until(lambda: get_last_column() == "limit", "top names the limit")
        shared_cluster.run("disk", "set-policy", "throttled", limit=0)


def test_flow_list_shows_the_wait_of_a_stalled_disk(start_cluster):
    def get_wait_seconds():
        headings, cells = map(str.split, cluster.run("flow", "list").stdout.splitlines())
        return float(cells[headings.index("WAIT")].strip("-s") or 0)

    cluster = start_cluster(servers=2, managers=1, etcd=1)
    handle = nbd.NBD()
    handle.connect_uri(cluster.create_attached_disk("stalled"))
    assert get_wait_seconds() == 0
    cluster.control("pause", "server-0", "server-1")
    handle.aio_pread(nbd.Buffer(512), 0)
    wait_until(lambda: get_wait_seconds() >= 1, "WAIT shows the stall")


def test_process_controls(cluster):
    def get_node(name):
        return next(node for node in cluster.list_nodes() if node["name"] == name)

    leaders = [node["name"] for node in cluster.list_nodes() if node["leader"]]
    assert leaders == [cluster.get_status()["leader"]]
    steps = {"pause": "paused", "resume": "running", "kill": "stopped", "start": "running"}
    for action, expected_state in steps.items():
        cluster.control(action, leaders[0])
        assert get_node(leaders[0])["state"] == expected_state
    os.kill(get_node("host-1")["pid"], signal.SIGKILL)
    wait_until(lambda: get_node("host-1")["state"] == "stopped", "ps notices the crash")


def test_wipe_removes_a_store_file_outside_the_state_directory(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, etcd=1)
    host = cluster.load_cluster_file()["etcd"][0]["address"].split(":")[0]
    with (cluster.directory / "cluster.toml").open("a") as output:
        output.write(f'[[servers]]\nname = "new"\naddress = "{host}:29000"\n')
        output.write(f'size = "1G"\ndevice = "{tmp_path}/store"\n')
    cluster.control("up")
    assert (tmp_path / "store").exists()
    cluster.control("wipe", "new")
    assert not (tmp_path / "store").exists()


def test_down_and_up_keep_the_data(start_cluster):
    cluster = start_cluster(servers=3)
    uri = cluster.create_attached_disk("data")
    contents = write_random_contents(uri)
    cluster.control("pause", "server-0")
    cluster.control("down")
    assert {node["state"] for node in cluster.list_nodes()} == {"stopped"}
    cluster.control("up")
    verify_contents(uri, contents)


@pytest.mark.parametrize("mode", ["drop", "reset"])
def test_cut_paths_redirect_a_host_until_restored(start_cluster, mode):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    with VerifiedWorkload(cluster.create_attached_disk("data")) as workload:
        for path in (0, 1):
            cluster.control("cut-path", "host-0", path=path, mode=mode)
            workload.wait_for_progress()
        wait_until(lambda: get_flow(cluster, "data")["path"] == "redirected", "redirection")
        cluster.control("restore-path", "host-0")
        wait_until(lambda: get_flow(cluster, "data")["path"] == "direct", "failback")
