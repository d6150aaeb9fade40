"""Checks the vhost-user-blk client of the load generator against QEMU's own back end."""

import contextlib
import json
import subprocess
import time

from local_cluster import BUILD_DIRECTORY, wait_until

LOAD_PROGRAM = BUILD_DIRECTORY / "flowdisk-load"
IMAGE_BYTES = 8 << 20

SCENARIO = """
duration = 3
drain_timeout = 90
unaligned_share = 0.25
cluster = { hosts = 1 }

[[group]]
name = "disk"
protocol = "vhost-user"
count = 1
size = "8M"
queue_depth = 1100
rate = 2000
sizes = ["512:40", "8K:50", "100K:9", "1M:1"]
write_share = 0.45
zero_share = 0.02
flush_share = 0.02
"""


@contextlib.contextmanager
def run_back_end(directory):
    socket_path = directory / "disk-0.0-1.vblk"
    socket_path.unlink(missing_ok=True)
    command = [
        "qemu-storage-daemon",
        f"--blockdev=file,node-name=disk,filename={directory / 'image'},discard=unmap",
        "--export=vhost-user-blk,id=disk,node-name=disk,writable=on,num-queues=2,"
        f"addr.type=unix,addr.path={socket_path}",
    ]
    with subprocess.Popen(command) as process:
        try:
            wait_until(socket_path.exists)
            yield
        finally:
            process.kill()


def start_generator(directory, *options):
    """Returns the process, after the workload has started."""
    (directory / "scenario.toml").write_text(SCENARIO)
    start_time = time.time() + 3
    command = [LOAD_PROGRAM, "generate", directory / "scenario.toml", f"--start={start_time}"]
    command += ["--host=host-0", "--socket-directory", directory, "--output", directory / "summary"]
    process = subprocess.Popen([*command, *options])
    time.sleep(start_time + 1 - time.time())
    return process


def judge_figures(directory):
    command = [LOAD_PROGRAM, "judge", directory / "scenario.toml", directory / "summary"]
    subprocess.run([*command, "--output", directory])
    return json.loads((directory / "result.json").read_text())["figures"]


def test_requests_survive_a_restart_of_the_back_end(tmp_path):
    (tmp_path / "image").write_bytes(bytes(IMAGE_BYTES))
    with run_back_end(tmp_path):
        generator = start_generator(tmp_path)
    with run_back_end(tmp_path):
        assert generator.wait() == 0
    figures = judge_figures(tmp_path)
    assert (figures["errors"], figures["unanswered"], figures["lost_sectors"]) == (0, 0, 0)
    assert figures["verified_sectors"] >= IMAGE_BYTES // 512


def test_back_end_that_loses_its_data_is_detected(tmp_path):
    (tmp_path / "image").write_bytes(bytes(IMAGE_BYTES))
    with run_back_end(tmp_path):
        generator = start_generator(tmp_path)
    (tmp_path / "image").write_bytes(b"x" * IMAGE_BYTES)
    with run_back_end(tmp_path):
        assert generator.wait() == 0
    assert judge_figures(tmp_path)["lost_sectors"] > 0
