"""A Linux guest on vhost-user-blk that verifies its data at a queue depth of 64."""

import hashlib
import time

import pytest
from console_guest import (
    ConsoleGuest,
    build_boot_image,
    build_console_initramfs,
    list_vhost_user_options,
)
from local_cluster import connect_nbd, run_program, wait_until
from test_vms import directory  # noqa: F401
from virtual_machine import MIB

DISK_BYTES = 256 * MIB


@pytest.fixture(scope="module")
def initramfs(tmp_path_factory):
    return build_console_initramfs(tmp_path_factory.mktemp("guest"))


@pytest.fixture
def start_guest(cluster, directory, initramfs):  # noqa: F811
    """Creates the disk "vm". Returns a function that attaches it and starts a guest on it."""
    cluster.run("disk", "create", "vm", size=DISK_BYTES)

    def start(name, *qemu_options, host="host-0", initramfs=initramfs, **attach_options):
        socket_path = cluster.attach_disk("vm", host, protocol="vhost-user", **attach_options)
        options = [*list_vhost_user_options(socket_path), *qemu_options]
        return ConsoleGuest(directory / name, initramfs, *options)

    return start


def restart_agent(cluster, host="host-0"):
    cluster.control("kill", host)
    cluster.control("start", host)


def wait_for_size(guest, size):
    guest.run_command(f"until [ $(blockdev --getsize64 /dev/vda) = {size} ]; do sleep 0.1; done")


def start_migration(source, destination, channel_path):
    destination.execute_qmp("migrate-incoming", {"uri": f"unix:{channel_path}"})
    source.execute_qmp("migrate", {"uri": f"unix:{channel_path}"})


def finish_migration(source, destination):
    source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 1 << 30})
    wait_until(lambda: source.execute_qmp("query-migrate")["status"] == "completed")
    destination.wait_for_progress()
    source.process.terminate()
    source.process.wait()


def test_guest_boots_and_uses_every_request_type(cluster, start_guest, initramfs, tmp_path):
    uri = cluster.attach_disk("vm")
    run_program(
        "qemu-img", "convert", "-n", "-O", "raw", build_boot_image(tmp_path, initramfs), uri
    )
    # The firmware's driver reads the kernel, which then resets the device.
    with start_guest("vm", initramfs=None) as guest, connect_nbd(uri) as reader:
        assert guest.run_command("cd /sys/block/vda; echo mq/*; cat serial") == "mq/0 mq/1\nvm"
        assert guest.run_command("cat queue/write_cache") == "write through"
        guest.run_command(f"head -c {8 * MIB} /dev/urandom >/data")
        guest.run_command("taskset 1 dd if=/data of=/dev/vda bs=4M oflag=direct")
        guest.run_command("taskset 2 dd if=/dev/vda of=/copy bs=1536 count=99 iflag=direct")
        guest.run_command(f"head -c {99 * 1536} /data | cmp /copy")
        data = reader.pread(8 * MIB, 0)
        assert guest.run_command("md5sum </data").startswith(hashlib.md5(data).hexdigest())

        guest.run_command(f"linux-blkdiscard -f -o {MIB + 512} -l {2 * MIB} /dev/vda")
        guest.run_command(f"linux-blkdiscard -f -z -o {4 * MIB} -l {MIB} /dev/vda")
        data[MIB + 512 : 3 * MIB + 512] = bytes(2 * MIB)
        data[4 * MIB : 5 * MIB] = bytes(MIB)
        assert hashlib.md5(reader.pread(8 * MIB, 0)).digest() == hashlib.md5(data).digest()
        # Linux would have written a buffer of zeros if the device had refused the request.
        assert int(guest.run_command("cat queue/write_zeroes_max_bytes")) > 0

        guest.run_command("echo write back >cache_type; sync /dev/vda")
        cluster.run("disk", "resize", "vm", size=2 * DISK_BYTES)
        wait_for_size(guest, 2 * DISK_BYTES)
        guest.run_command("dd if=/data of=/dev/vda bs=1M seek=504 oflag=direct")
        guest.run_command("dd if=/dev/vda bs=1M skip=504 iflag=direct | cmp /data")


def test_guest_survives_agent_crashes_under_load(cluster, start_guest):
    with start_guest("vm") as guest:
        guest.start_load()
        for _ in range(3):
            guest.wait_for_progress()
            restart_agent(cluster)
        guest.wait_for_progress()
        # The guest learns of a resize that it missed.
        cluster.control("kill", "host-0")
        cluster.run("disk", "resize", "vm", size=2 * DISK_BYTES)
        cluster.control("start", "host-0")
        wait_for_size(guest, 2 * DISK_BYTES)
        # Each of these changes the memory table, and there are more than one message can hold.
        for index in range(9):
            memory = {"qom-type": "memory-backend-memfd", "id": f"m{index}", "size": 128 * MIB}
            guest.execute_qmp("object-add", {**memory, "share": True})
            guest.execute_qmp("device_add", {"driver": "pc-dimm", "memdev": f"m{index}"})
        guest.execute_qmp("stop")
        guest.execute_qmp("cont")
        guest.wait_for_progress()
        guest.stop_load()


def test_guest_migrates_there_and_back_under_load(cluster, directory, start_guest):  # noqa: F811
    incoming = ["-incoming", "defer"]
    with start_guest("first") as first:
        first.start_load()
        first.wait_for_progress()
        with start_guest("second", *incoming, host="host-1", migrate=True) as second:
            start_migration(first, second, directory / "there")
            finish_migration(first, second)
            cluster.run("disk", "detach", "vm", host="host-0")
            with start_guest("third", *incoming, host="host-0", migrate=True) as third:
                # The source's agent crashes while the migration is in progress.
                second.execute_qmp("migrate-set-parameters", {"max-bandwidth": MIB})
                start_migration(second, third, directory / "back")
                second.wait_for_progress()
                restart_agent(cluster, "host-1")
                second.wait_for_progress()
                finish_migration(second, third)
                third.stop_load()


@pytest.mark.parametrize("signal", ["stop", "kill"])
def test_paused_guest_survives_agent_restarts(cluster, start_guest, signal):
    with start_guest("vm") as guest:
        guest.start_load()
        guest.wait_for_progress()
        guest.execute_qmp("stop")
        for _ in range(2):
            cluster.control(signal, "host-0")
            cluster.control("start", "host-0")
        time.sleep(2)
        assert "1 connected client" in cluster.run("disk", "detach", "vm", check=False).stderr
        guest.execute_qmp("cont")
        guest.wait_for_progress()
        # QEMU still notices a close.
        restart_agent(cluster)
        guest.wait_for_progress()
        guest.stop_load()


def test_guest_survives_an_agent_crash_in_the_handshake(cluster, start_guest):
    with start_guest("vm") as guest:
        guest.start_load()
        guest.wait_for_progress()
        cluster.control("kill", "host-0")
        # A start of the device without an agent closes the connection.
        guest.execute_qmp("stop")
        guest.execute_qmp("cont")
        cluster.control("start", "host-0")
        # QEMU reconnects a second later.
        time.sleep(0.2)
        cluster.control("pause", "host-0")
        time.sleep(2)
        restart_agent(cluster)
        guest.wait_for_progress()
        guest.stop_load()


@pytest.mark.parametrize("is_paused", [False, True])
def test_guest_migrates_during_an_outage_of_its_agent(
    cluster, directory, start_guest, is_paused  # noqa: F811
):
    with (
        start_guest("source") as source,
        start_guest(
            "destination", "-incoming", "defer", host="host-1", migrate=True
        ) as destination,
    ):
        source.start_load()
        source.wait_for_progress()
        restart_agent(cluster, "host-1")
        cluster.control("kill", "host-0")
        if is_paused:
            source.execute_qmp("stop")
            cluster.control("start", "host-0")
            time.sleep(2)
        start_migration(source, destination, directory / "channel")
        source.execute_qmp("migrate-set-parameters", {"max-bandwidth": 1 << 30})
        wait_until(lambda: destination.execute_qmp("query-status")["status"] != "inmigrate")
        destination.execute_qmp("cont")
        destination.wait_for_progress()
        destination.stop_load()
