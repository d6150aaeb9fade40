#!/usr/bin/python3
"""Measures the cost of snapshots, clones and incremental exports on a local cluster."""

import argparse
import json
import random
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import psutil
from scenario_load import start_cluster

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/e2e"))
from local_cluster import Cluster, connect_nbd, run_program, wait_until  # noqa: E402

MIB, TIB = 1 << 20, 1 << 40
DISK_BYTES = 4 * TIB
BLOCK_BYTES = 4096
QUEUE_DEPTH = 64
SNAPSHOT_INTERVAL_SECONDS = 0.2
Period = tuple[float, float]


class Api:
    """Each request includes a TLS handshake."""

    def __init__(self, cluster: Cluster) -> None:
        self.send = partial(
            cluster.send_request, url=cluster.get_leader_url(), context=cluster.create_tls_context()
        )

    def time_request(self, path: str, body: object) -> Period:
        start_time = time.monotonic()
        status, response = self.send("POST", "/v1/" + path, body)
        assert status in (200, 201), response
        return start_time, time.monotonic()

    def take_snapshots(self, names: list[str]) -> Period:
        return self.time_request("snapshots", {"snapshots": names})


def print_times(name: str, seconds: list[float]) -> None:
    median, highest = statistics.median(seconds) * 1e3, max(seconds) * 1e3
    print(f"| {name} | {len(seconds)} | {median:,.1f} | {highest:,.1f} |", flush=True)


def print_periods(name: str, periods: list[Period]) -> None:
    print_times(name, [end - start for start, end in periods])


def time_action(action: Callable[[], object]) -> Period:
    start_time = time.monotonic()
    action()
    return start_time, time.monotonic()


def write_blocks(uri: str, offsets: list[int], block_bytes: int = BLOCK_BYTES) -> None:
    with connect_nbd(uri) as disk:
        cookies = []
        for offset in offsets:
            cookies.append(disk.aio_pwrite(bytearray(random.randbytes(block_bytes)), offset))
            while cookies and (len(cookies) == QUEUE_DEPTH or offset == offsets[-1]):
                if disk.aio_command_completed(cookies[0]):
                    cookies.pop(0)
                else:
                    disk.poll(-1)


def time_writes(uri: str, seconds: float) -> list[Period]:
    periods: list[Period] = []
    with connect_nbd(uri) as disk:
        data = random.randbytes(BLOCK_BYTES)
        while not periods or periods[-1][1] < periods[0][0] + seconds:
            offset = random.randrange(4096) * BLOCK_BYTES
            periods.append(time_action(partial(disk.pwrite, data, offset)))
    return periods


def find_longest_write(writes: list[Period], period: Period) -> float:
    return max(end - start for start, end in writes if start < period[1] and end > period[0])


def measure_single_operations(cluster: Cluster, api: Api, count: int) -> None:
    uri = cluster.create_attached_disk("busy", size=DISK_BYTES)
    with ProcessPoolExecutor(1) as executor:
        writer = executor.submit(time_writes, uri, 3 + count * (SNAPSHOT_INTERVAL_SECONDS + 0.1))
        time.sleep(1)
        periods = []
        for index in range(count):
            periods.append(api.take_snapshots([f"busy@{index}"]))
            time.sleep(SNAPSHOT_INTERVAL_SECONDS)
        writes = writer.result()
    print_periods("snapshot of an attached 4 TiB disk under writes", periods)
    print_times(
        "its longest write at depth 1", [find_longest_write(writes, period) for period in periods]
    )
    shift = SNAPSHOT_INTERVAL_SECONDS / 2
    controls = [(end + shift, 2 * end + shift - start) for start, end in periods]
    print_times(
        "the same between two snapshots",
        [find_longest_write(writes, period) for period in controls],
    )
    commands = [
        partial(cluster.run, "snapshot", "create", f"busy@cli-{index}") for index in range(count)
    ]
    print_periods("`flowdisk snapshot create`", [time_action(command) for command in commands])
    periods = []
    for index in range(count):
        write_blocks(cluster.attach_disk("busy"), [0])
        cluster.run("disk", "detach", "busy")
        periods.append(api.take_snapshots([f"busy@detached-{index}"]))
    print_periods("snapshot of that disk after a detachment", periods)
    clones = [{"name": f"clone-{index}", "from": "busy@0"} for index in range(count)]
    print_periods("clone", [api.time_request("disks", clone) for clone in clones])
    periods = []
    for run in range(3):
        clones = [{"name": f"clone-{run}-{index}", "from": "busy@0"} for index in range(500)]
        periods.append(api.time_request("bulk/create", {"disks": clones}))
    print_periods("500 clones", periods)


def measure_incremental_exports(cluster: Cluster, api: Api, directory: Path) -> None:
    uri = cluster.create_attached_disk("large", size=DISK_BYTES)
    write_blocks(uri, list(range(0, DISK_BYTES, DISK_BYTES // 1024)), MIB)
    periods = []
    for index in range(4):
        file = directory / f"{index}.qcow2"
        options = {"backing": directory / f"{index - 1}.qcow2"} if index > 0 else {}
        if index > 0:
            blocks = random.sample(range(DISK_BYTES // BLOCK_BYTES), 100 * MIB // BLOCK_BYTES)
            write_blocks(uri, [block * BLOCK_BYTES for block in blocks])
        api.take_snapshots([f"large@{index}"])
        arguments = ["snapshot", "export", f"large@{index}", file]
        periods.append(time_action(partial(cluster.run, *arguments, host="host-1", **options)))
    print_periods("full export of 1 GiB in 4 TiB", periods[:1])
    print_periods(
        f"export of 25,600 changed blocks of 4 KiB in 4 TiB ({file.stat().st_size // MIB} MiB)",
        periods[1:],
    )
    print_periods(
        "import of that chain",
        [time_action(partial(cluster.run, "disk", "import", "restored", file, host="host-1"))],
    )
    restored_uri = cluster.attach_disk("restored")
    with connect_nbd(uri) as disk, connect_nbd(restored_uri) as restored:
        for block in blocks:
            assert restored.pread(BLOCK_BYTES, block * BLOCK_BYTES) == disk.pread(
                BLOCK_BYTES, block * BLOCK_BYTES
            )
    run_program("qemu-img", "check", file)


def measure_deletion(cluster: Cluster, api: Api) -> None:
    uri = cluster.create_attached_disk("overwritten")
    offsets = list(range(0, 256 * MIB, MIB))
    write_blocks(uri, offsets, MIB)
    api.take_snapshots(["overwritten@old"])
    write_blocks(uri, offsets[::2], MIB)

    def get_used_bytes() -> int:
        return int(cluster.run_json("disk", "show", "overwritten")["used_bytes"])

    assert get_used_bytes() == 384 * MIB

    def delete_snapshot() -> None:
        cluster.run("snapshot", "delete", "overwritten@old")
        wait_until(lambda: get_used_bytes() == 256 * MIB, "the overwritten data is freed")

    print_periods("deletion, until exactly its 128 MiB are free", [time_action(delete_snapshot)])


def run_fio(uri: str, pattern: str, *options: str) -> dict[str, float]:
    command = ["fio", "--name=disk", "--ioengine=nbd", f"--uri={uri}", f"--rw={pattern}"]
    command += ["--bs=8k", "--iodepth=128", "--norandommap", "--output-format=json"]
    output = run_program(*command, f"--randseed={random.getrandbits(31)}", *options).stdout
    return dict(json.loads(output[output.index("{") :])["jobs"][0][pattern.removeprefix("rand")])


def measure_speed(cluster: Cluster, api: Api) -> None:
    """Both disks get the same number of writes, of which 2% lie between two snapshots of one."""
    uris = {name: cluster.create_attached_disk(name, "256M") for name in ("plain", "layered")}
    for name, uri in uris.items():
        run_fio(uri, "write", "--bs=1m")
        for index in range(100):
            write_blocks(uri, [block * 8192 for block in random.sample(range(32768), 655)], 8192)
            if name == "layered":
                api.take_snapshots([f"{name}@{index}"])
    servers = [psutil.Process(node["pid"]) for node in cluster.list_nodes("server")]

    def get_cpu_seconds() -> float:
        return sum(float(sum(server.cpu_times()[:2])) for server in servers)

    for pattern in ("randread", "randwrite"):
        figures: dict[str, list[str]] = {name: [] for name in uris}
        for name in [*uris] * 3:
            start_seconds = get_cpu_seconds()
            result = run_fio(uris[name], pattern, "--time_based", "--runtime=1")
            cpu_us = (get_cpu_seconds() - start_seconds) / result["total_ios"] * 1e6
            figures[name].append(f"{result['iops']:,.0f} ({cpu_us:.1f})")
        for name, values in figures.items():
            print(f"{pattern}, {name}: IOPS (servers' CPU us) {'; '.join(values)}", flush=True)


def measure_fleet(cluster: Cluster, api: Api, disk_count: int, host_count: int) -> None:
    names = [f"vm-{index}" for index in range(disk_count)]
    api.time_request(
        "bulk/create", {"disks": [{"name": name, "size_bytes": TIB} for name in names]}
    )
    attachments = [
        {"disk": name, "host": f"host-{index % host_count}"} for index, name in enumerate(names)
    ]
    api.time_request("bulk/attach", {"attachments": attachments})
    periods = [api.take_snapshots([f"{name}@{run}" for name in names]) for run in range(3)]
    print_periods(f"snapshots of {disk_count:,} attached disks on {host_count} hosts", periods)
    assert len(cluster.run_json("snapshot", "list")) >= 3 * disk_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=30, help="of each single operation")
    parser.add_argument("--disks", type=int, default=12_000)
    parser.add_argument("--hosts", type=int, default=8)
    parts = ["single", "export", "speed", "fleet"]
    parser.add_argument("--only", nargs="+", choices=parts, default=parts)
    options = parser.parse_args()
    with (
        start_cluster(servers=4, hosts=options.hosts, server_iops=0, server_size="4G") as cluster,
        tempfile.TemporaryDirectory(prefix="exports-") as directory,
    ):
        api = Api(cluster)
        print("| Operation | Runs | Median, ms | Highest, ms |\n| --- | --- | --- | --- |")
        if "single" in options.only:
            measure_single_operations(cluster, api, options.count)
            measure_deletion(cluster, api)
        if "export" in options.only:
            measure_incremental_exports(cluster, api, Path(directory))
        if "speed" in options.only:
            measure_speed(cluster, api)
        if "fleet" in options.only:
            measure_fleet(cluster, api, options.disks, options.hosts)


if __name__ == "__main__":
    main()
