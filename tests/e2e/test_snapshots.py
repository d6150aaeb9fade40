"""Snapshots, clones and backups through the command line, NBD clients and QEMU's tools."""

import contextlib
import json
import os
import pty
import random
import re
import signal
import subprocess
from pathlib import Path

import nbd
import pytest
from console_guest import (
    ConsoleGuest,
    build_boot_image,
    build_console_initramfs,
    list_vhost_user_options,
)
from database_backup import DatabaseBackup
from local_cluster import REPOSITORY, connect_nbd, run_program, wait_until
from test_vms import directory  # noqa: F401

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    return shared_cluster


def write_random_data(uri, ranges):
    with connect_nbd(uri) as handle:
        for offset, length in ranges:
            handle.pwrite(random.randbytes(length), offset)


def attach_snapshot(cluster, name, host="host-1", **options):
    return cluster.run("snapshot", "attach", name, host=host, **options).stdout.strip()


def read_map(uri, context):
    """Returns the (offset, length) of the extents whose state is not 0."""
    extents = json.loads(run_program("nbdinfo", f"--map={context}", "--json", uri).stdout)
    return [(extent["offset"], extent["length"]) for extent in extents if extent["type"] != 0]


def expect_error(cluster, text, *arguments, **options):
    result = cluster.run(*arguments, check=False, **options)
    assert result.returncode != 0 and result.stderr.count("\n") == 1, result
    assert text in result.stderr


def test_attached_snapshot_is_a_read_only_flow_with_its_changes(cluster):
    uri = cluster.create_attached_disk("vm", size="1T")
    write_random_data(uri, [(0, 8 * MIB)])
    cluster.run("snapshot", "create", "vm@old")
    write_random_data(uri, [(MIB + 512, 512), (700 * GIB, 100 * KIB)])
    with connect_nbd(uri) as disk:
        disk.trim(MIB, 4 * MIB)
        expected_data = disk.pread(8 * MIB, 0)
        cluster.run("snapshot", "create", "vm@new")
        disk.zero(8 * MIB, 0)

    assert cluster.run_json("snapshot", "space", "vm@old")["exclusive_bytes"] == MIB + 512
    assert cluster.run("snapshot", "space", "vm@new").stdout == "512\n"
    assert cluster.run_json("disk", "show", "vm")["used_bytes"] == 8 * MIB + 512 + 100 * KIB

    snapshot_uri = attach_snapshot(cluster, "vm@new", since="old", limit=5000)
    changes = [(MIB + 512, 512), (4 * MIB, MIB), (700 * GIB, 100 * KIB)]
    assert read_map(snapshot_uri, "qemu:dirty-bitmap:old") == changes
    info = json.loads(run_program("nbdinfo", "--json", snapshot_uri).stdout)["exports"][0]
    assert info["is_read_only"]
    assert info["contexts"] == ["base:allocation", "qemu:dirty-bitmap:old"]
    flows = [flow for flow in cluster.run_json("flow", "list") if flow["disk"] == "vm@new"]
    assert [(flow["host"], flow["limit"]) for flow in flows] == [("host-1", 5000)]
    assert "vm@new" not in cluster.run("disk", "list").stdout
    expect_error(cluster, "detach it first", "snapshot", "delete", "vm@old")
    with connect_nbd(snapshot_uri) as snapshot:
        assert snapshot.pread(8 * MIB, 0) == expected_data
        snapshot.set_strict_mode(0)
        with pytest.raises(nbd.Error, match="not permitted"):
            snapshot.pwrite(bytes(512), 0)
        expect_error(cluster, "1 connected client", "snapshot", "detach", "vm@new", host="host-1")
    cluster.run("snapshot", "detach", "vm@new", host="host-1")
    cluster.run("snapshot", "delete", "vm@old")
    assert [item["name"] for item in cluster.run_json("snapshot", "list", "vm")] == ["new"]


def test_exports_form_a_chain_that_qemu_and_import_read(cluster, tmp_path):
    uri = cluster.create_attached_disk("web", size=4 * GIB + 512)
    write_random_data(uri, [(0, 20 * MIB), (4 * GIB - 512, 1024)])
    files = [tmp_path / "night:0.qcow2", tmp_path / "later/night, 1.qcow2", tmp_path / "2.qcow2"]
    files[1].parent.mkdir()

    def export_snapshot(index):
        name = f"web@night-{index}"
        cluster.run("snapshot", "create", name)
        options = {"backing": files[index - 1]} if index > 0 else {}
        result = cluster.run_json(
            "snapshot", "export", name, files[index], host="host-1", **options
        )
        run_program("qemu-img", "check", files[index])
        run_program("qemu-img", "compare", "-F", "raw", files[index], uri)
        return result["copied_bytes"]

    assert export_snapshot(0) < 21 * MIB
    write_random_data(uri, [(index * 16 * MIB + 512, 512) for index in range(200)])
    with connect_nbd(uri) as disk:
        disk.trim(10 * MIB, 4 * MIB + 512)
        disk.zero(512, 15 * MIB)
    assert export_snapshot(1) < 2 * MIB
    cluster.run("disk", "resize", "web", size="5G")
    write_random_data(uri, [(5 * GIB - MIB, MIB)])
    assert export_snapshot(2) == MIB
    assert all(item["hosts"] == [] for item in cluster.run_json("snapshot", "list", "web"))

    cluster.run("disk", "import", "restored", files[2], host="host-1")
    run_program(
        "qemu-img", "compare", "-f", "raw", "-F", "raw", cluster.attach_disk("restored"), uri
    )

    export = ["snapshot", "export", "web@night-2"]
    expect_error(cluster, "it exists", *export, files[0], host="host-1")
    cluster.run("snapshot", "delete", "web@night-1")
    expect_error(
        cluster, "without --backing", *export, tmp_path / "x", host="host-1", backing=files[1]
    )
    files[0].unlink()
    cluster.run(*export, files[0], host="host-1")
    expect_error(
        cluster, "but its backing file", "disk", "import", "wrong", files[2], host="host-1"
    )
    assert len(list(tmp_path.rglob("*"))) == 4
    files[0].unlink()
    expect_error(cluster, "night:0.qcow2", "disk", "import", "wrong", files[2], host="host-1")
    expect_error(cluster, "does not exist", "disk", "show", "wrong")


def test_incremental_export_reads_no_scattered_holes(cluster, tmp_path):
    uri = cluster.create_attached_disk("trimmed", size="64M")
    write_random_data(uri, [(0, 16 * MIB)])
    base, increment = tmp_path / "base.qcow2", tmp_path / "increment.qcow2"
    cluster.run("snapshot", "create", "trimmed@a")
    cluster.run("snapshot", "export", "trimmed@a", base, host="host-1")
    with connect_nbd(uri) as disk:
        for offset in range(0, 16 * MIB, 128 * KIB):
            disk.trim(64 * KIB, offset)
    write_random_data(uri, [(8 * MIB, 64 * KIB)])
    cluster.run("snapshot", "create", "trimmed@b")
    export = ["snapshot", "export", "trimmed@b", increment]
    assert cluster.run_json(*export, host="host-1", backing=base)["copied_bytes"] == 64 * KIB
    run_program("qemu-img", "compare", "-F", "raw", increment, uri)


def test_incremental_export_crosses_a_rollback(cluster, tmp_path):
    uri = cluster.create_attached_disk("rolled", size="64M")
    write_random_data(uri, [(0, 8 * MIB)])
    cluster.run("snapshot", "create", "rolled@start")
    cluster.run("disk", "resize", "rolled", size="128M")
    write_random_data(uri, [(MIB + 512, KIB), (20 * MIB, 8 * MIB), (100 * MIB, MIB)])
    cluster.run("snapshot", "create", "rolled@abandoned")
    base, increment = tmp_path / "base.qcow2", tmp_path / "increment.qcow2"
    cluster.run("snapshot", "export", "rolled@abandoned", base, host="host-1")
    cluster.run("disk", "detach", "rolled")
    cluster.run("snapshot", "rollback", "rolled@start")
    cluster.run("disk", "resize", "rolled", size="128M")
    uri = cluster.attach_disk("rolled")
    write_random_data(uri, [(2 * MIB, 512)])
    cluster.run("snapshot", "create", "rolled@new")
    cluster.run("snapshot", "export", "rolled@new", increment, host="host-1", backing=base)
    run_program("qemu-img", "compare", "-F", "raw", increment, uri)


def test_failed_transfers_show_progress_and_leave_nothing(cluster, tmp_path):
    write_random_data(cluster.create_attached_disk("slow"), [(0, 16 * MIB)])
    cluster.run("snapshot", "create", "slow@a")
    image = tmp_path / "image.raw"
    image.write_bytes(random.randbytes(16 * MIB))
    for arguments in [
        ["snapshot", "export", "slow@a", tmp_path / "a.qcow2"],
        ["disk", "import", "partial", image, "--format=raw"],
    ]:
        terminal, device = pty.openpty()
        command = [cluster.program, *arguments, "--host=host-0", "--bandwidth=256K"]
        process = subprocess.Popen(command, env=cluster.environment, stderr=device)
        os.close(device)
        output = b""
        while b"copying" not in output:
            output += os.read(terminal, 4096)
        assert b"% of 16" in output
        process.send_signal(signal.SIGINT)
        assert process.wait() == 1
        os.close(terminal)
    export = [cluster.program, "snapshot", "export", "slow@a", tmp_path / "a", "--host=host-0"]
    result = run_program("prlimit", f"--fsize={MIB}", *export, check=False, env=cluster.environment)
    assert result.returncode == 1 and result.stderr.count("\n") == 1, result
    assert list(tmp_path.iterdir()) == [image]
    assert cluster.run_json("snapshot", "list", "slow")[0]["hosts"] == []
    expect_error(cluster, "does not exist", "disk", "show", "partial")


def test_clones_and_rollbacks_survive_a_restart_of_the_pool(start_cluster):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    data = random.randbytes(MIB)
    with connect_nbd(cluster.create_attached_disk("image")) as disk:
        disk.pwrite(data, 0)
    cluster.run("disk", "detach", "image")
    cluster.run("snapshot", "create", "image@gold")
    cluster.run("disk", "create", "clone", "--from", "image@gold", size="2G")
    assert cluster.run_json("disk", "show", "clone")["origin"] == "image@gold"
    with connect_nbd(cluster.attach_disk("clone")) as clone:
        clone.pwrite(b"c" * 512, 512)
        cluster.run("snapshot", "create", "clone@good")
        clone.zero(MIB, 0)
    expect_error(cluster, "detach it first", "snapshot", "rollback", "clone@good")
    cluster.run("disk", "detach", "clone")
    cluster.run("snapshot", "rollback", "clone@good")
    cluster.run("disk", "delete", "image", purge=True)
    cluster.control("down")
    cluster.control("up")
    with connect_nbd(cluster.attach_disk("clone", "host-1")) as clone:
        assert clone.pread(MIB, 0) == data[:512] + b"c" * 512 + data[1024:]
    cluster.run("disk", "detach", "clone")
    cluster.run("disk", "delete", "clone", purge=True)
    wait_until(lambda: cluster.get_status()["used_bytes"] < 256 * KIB, "the servers free the data")


@pytest.mark.parametrize(
    "arguments, text",
    [
        (["snapshot", "create", "vm"], "DISK@NAME"),
        (["snapshot", "create", "missing@a"], "does not exist"),
        (["snapshot", "delete", "vm@../a"], "'vm@../a'"),
        (["snapshot", "export", "missing@a", "x", "--host=host-0"], "does not exist"),
        (["disk", "create", "x"], "--size"),
        (["disk", "create", "x", "--from=missing@a"], "does not exist"),
        (["disk", "import", "x", "/nonexistent", "--host=host-0"], "/nonexistent"),
    ],
)
def test_bad_input_gets_one_line(cluster, arguments, text):
    expect_error(cluster, text, *arguments)


def test_import_names_an_empty_image(cluster, tmp_path):
    image = tmp_path / "empty.raw"
    image.touch()
    arguments = ["disk", "import", "x", image, "--format=raw", "--host=host-0"]
    expect_error(cluster, "empty.raw': the image is empty", *arguments)


def test_import_stores_no_zero_blocks(cluster, tmp_path):
    image = tmp_path / "allocated.raw"
    blocks = [random.randbytes(4 * KIB) + bytes(252 * KIB) for _ in range(32)]
    image.write_bytes(b"".join(blocks) + random.randbytes(512))
    cluster.run("disk", "import", "sparse", image, format="raw", host="host-0")
    uri = cluster.attach_disk("sparse")
    run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", image, uri)
    assert cluster.run_json("disk", "show", "sparse")["used_bytes"] < 256 * KIB


def test_import_into_a_full_pool_leaves_no_disk(start_cluster, tmp_path):
    cluster = start_cluster(servers=2, managers=1, etcd=1, server_size="64M", server_iops=0)
    image = tmp_path / "image.raw"
    image.write_bytes(random.randbytes(MIB) * 128)
    arguments = ["disk", "import", "large", image, "--format=raw", "--host=host-0"]
    expect_error(cluster, "the pool is full (No space left on device)", *arguments)
    assert cluster.run_json("disk", "list") + cluster.run_json("disk", "list-deleted") == []
    wait_until(lambda: cluster.get_status()["used_bytes"] < 256 * KIB, "the servers free the data")


def test_export_continues_across_a_crash_of_its_agent_and_leaves_no_file_there(
    start_cluster, tmp_path
):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    uri = cluster.create_attached_disk("vm")
    write_random_data(uri, [(0, 8 * MIB)])
    cluster.run("snapshot", "create", "vm@a")
    file = tmp_path / "a.qcow2"
    command = [cluster.program, "snapshot", "export", "vm@a", file, "--host=host-1"]
    with subprocess.Popen([*command, "--bandwidth=1M"], env=cluster.environment) as process:
        wait_until(
            lambda: any(path.stat().st_size > MIB for path in tmp_path.iterdir()), "the copy starts"
        )
        (export,) = cluster.run_json("snapshot", "list")[0]["exports"]
        socket_path = Path(export["nbd_uri"].partition("socket=")[2])
        assert socket_path.exists()
        cluster.control("kill", "host-1")
        cluster.control("start", "host-1")
    assert process.returncode == 0
    run_program("qemu-img", "compare", "-F", "raw", file, uri)
    pattern = f"*{socket_path.stem}*"
    wait_until(lambda: not list(socket_path.parent.glob(pattern)), "the agent removes its files")


def test_procedures_of_the_manual_run_as_written(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, managers=1, etcd=1)
    uris = {name: cluster.create_attached_disk(name, size="64M") for name in ("db-data", "db-log")}
    (tmp_path / "debian.raw").write_bytes(random.randbytes(MIB))
    run_program("qemu-img", "convert", "-O", "qcow2", "debian.raw", "debian.qcow2", cwd=tmp_path)
    path = f"{os.path.dirname(cluster.program)}:{os.environ['PATH']}"
    manual = (REPOSITORY / "docs/snapshots.md").read_text()
    for index, script in enumerate(re.findall(r"```sh\n(.*?)```", manual, re.DOTALL)):
        if "@sun db-log@sun" in script or "@mon db-log@mon" in script:
            for name, uri in uris.items():
                write_random_data(uri, [(index * MIB, 2 * MIB)])
                run_program("nbdcopy", uri, tmp_path / f"{name}.raw")
        elif "rollback" in script:
            write_random_data(uris["db-data"], [(0, MIB)])
        environment = {**cluster.environment, "PATH": path}
        run_program("bash", "-euc", script, cwd=tmp_path, env=environment)
    for name, file in [
        ("db-data-restored", "db-data.raw"),
        ("db-log-restored", "db-log.raw"),
        ("db-data", "db-data.raw"),
        ("web-1", "debian.raw"),
    ]:
        uri = cluster.attach_disk(name)
        run_program("qemu-img", "compare", "-f", "raw", "-F", "raw", tmp_path / file, uri)


def test_database_restores_from_backups_across_a_server_crash(
    start_cluster, directory  # noqa: F811
):
    cluster = start_cluster(managers=1, etcd=1)
    backup = DatabaseBackup(cluster, directory)
    with backup.start_guest("vm", ["db"], "host-0") as guest:
        backup.start_transactions(guest)
        backup.take_snapshot(guest, "full")
        cluster.control("kill", "server-1")
        backup.export_snapshot("full")
        backup.take_snapshot(guest, "incremental")
        backup.export_snapshot("incremental", base="full")
    backup.verify_restores()


def test_clones_of_a_golden_image_use_no_space_and_boot(cluster, directory):  # noqa: F811
    image = build_boot_image(directory, build_console_initramfs(directory))
    cluster.run("disk", "import", "golden", image, host="host-0", format="raw")
    cluster.run("snapshot", "create", "golden@1")
    names = [f"golden-{index}" for index in range(500)]
    disks = [{"name": name, "from": "golden@1"} for name in names]
    assert cluster.send_request("POST", "/v1/bulk/create", {"disks": disks})[0] == 201
    cluster.run("disk", "delete", "golden", purge=True)
    with contextlib.ExitStack() as stack:
        guests = {}
        for name, host in [(names[0], "host-0"), (names[-1], "host-1")]:
            options = list_vhost_user_options(
                cluster.attach_disk(name, host, protocol="vhost-user")
            )
            guests[name] = stack.enter_context(ConsoleGuest(directory / name, None, *options))
        for name, guest in guests.items():
            guest.run_command(f"echo {name} | dd of=/dev/vda bs=4096 conv=sync,fsync status=none")
        for name, guest in guests.items():
            assert (
                guest.run_command("dd if=/dev/vda count=1 iflag=direct status=none | head -n 1")
                == name
            )
            assert cluster.run_json("disk", "show", name)["used_bytes"] == 4096
    assert cluster.run_json("disk", "show", names[1])["used_bytes"] == 0
    run_program(
        "qemu-img", "compare", "-f", "raw", "-F", "raw", image, cluster.attach_disk(names[1])
    )
