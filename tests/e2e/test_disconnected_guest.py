"""A guest that has not reconnected to a restarted agent keeps its disk."""

import contextlib
import os
import select
import signal
import socket
import struct
import subprocess
import tempfile
from pathlib import Path

import nbd
import psutil
import pytest
from libvirt_host import LibvirtHost, write_domain
from local_cluster import FLOWDISK, RELEASED_PROGRAM, connect_nbd, run_program, wait_until
from socket_holder import find_holder, kill_agent_and_holder
from test_libvirt import expect_refusal
from wire_client import get_message_class


@pytest.fixture
def cluster(start_cluster, request):
    program = getattr(request, "param", FLOWDISK)
    cluster = start_cluster(
        program, servers=3, hosts=1, managers=1, etcd=1, set="libvirt_hook=true"
    )
    cluster.run("disk", "create", "payments", size="64M")
    cluster.program = FLOWDISK
    return cluster


@pytest.fixture
def start_domain(cluster):
    with (
        tempfile.TemporaryDirectory(prefix="lv-") as path,
        LibvirtHost(Path(path), cluster, "host-0") as host,
    ):
        domain = write_domain(Path(path))
        yield lambda check=False: host.run_virsh("create", "--paused", domain, check=check)


@contextlib.contextmanager
def start_idle_writer(cluster):
    command = ["qemu-io", "-f", "raw", cluster.attach_disk("payments")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer:
        try:
            writer.stdin.write(b"write 0 512\n")
            writer.stdin.flush()
            assert b"wrote 512/512" in writer.stdout.readline()
            yield writer
        finally:
            writer.kill()


@contextlib.contextmanager
def run_confined_agent(cluster, *prefix):
    """Runs the agent of host-0 as the child of `unshare` with the arguments `prefix`.

    Its holder ends with it, so that its clients are disconnected."""
    command = ["unshare", "--map-root-user", "--kill-child", *prefix, FLOWDISK, "node"]
    command += ["--config", cluster.directory / "nodes/host-0/node.toml"]
    with subprocess.Popen(command, start_new_session=True) as agent:
        try:
            yield
            holder = find_holder(psutil.Process(agent.pid))
            os.killpg(agent.pid, signal.SIGTERM)
            agent.wait()
            with contextlib.suppress(psutil.NoSuchProcess):
                holder.kill()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(agent.pid, signal.SIGTERM)


def wait_for_export(cluster):
    wait_until(
        lambda: (uri := cluster.attach_disk("payments", check=False)) and can_read(uri),
        "the agent exports the disk",
    )


def can_read(uri):
    return subprocess.call(["qemu-io", "-r", "-f", "raw", "-c", "read 0 512", uri]) == 0


def has_stored_client(cluster):
    contents = (cluster.get_state_directory("host-0") / "host.state").read_bytes()
    state_bytes = get_message_class("HostStateFile").FromString(contents).state
    return get_message_class("HostState").FromString(state_bytes).disks[0].has_clients


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_writer_that_the_state_file_lacks_keeps_its_disk(cluster, start_domain, is_state_lost):
    cluster.attach_disk("payments")
    state_path = cluster.get_state_directory("host-0") / "host.state"
    earlier_state = b"" if is_state_lost else state_path.read_bytes()
    with start_idle_writer(cluster):
        kill_agent_and_holder(cluster)
        # As if the crash had preceded the next save.
        state_path.write_bytes(earlier_state)
        cluster.control("start", "host-0")
        wait_for_export(cluster)
        expect_refusal(start_domain(), "in use by another VM")
    start_domain(check=True)


@pytest.mark.parametrize("cluster", [RELEASED_PROGRAM], indirect=True)
def test_client_of_the_previous_release_keeps_its_disk(cluster, start_domain):
    with start_idle_writer(cluster):
        wait_until(lambda: has_stored_client(cluster), "the agent has saved its state")
        for _ in range(2):
            cluster.control("stop", "host-0")
            cluster.control("start", "host-0")
            wait_for_export(cluster)
            expect_refusal(start_domain(), "in use by another VM")
        expect_refusal(cluster.run("disk", "detach", "payments", check=False), "--force")
    start_domain(check=True)


def test_writer_of_another_pid_namespace_keeps_its_disk(cluster, start_domain):
    cluster.control("stop", "host-0")
    with contextlib.ExitStack() as stack:
        with run_confined_agent(cluster, "--pid", "--mount-proc"):
            wait_for_export(cluster)
            stack.enter_context(start_idle_writer(cluster))
        with run_confined_agent(cluster, "--pid", "--mount-proc"):
            wait_for_export(cluster)
            expect_refusal(start_domain(), "the agent cannot identify")
            # The agent sees the end of the next writer.
            with connect_nbd(cluster.attach_disk("payments")) as successor:
                successor.pwrite(bytes(512), 0)
            start_domain(check=True)


def test_writer_that_is_hidden_in_proc_keeps_its_disk(cluster, start_domain):
    cluster.control("stop", "host-0")
    prefix = ["--mount", "sh", "-ec", f'mount -t tmpfs none /proc/{os.getpid()}; exec "$@"', "sh"]
    with contextlib.ExitStack() as stack:
        with run_confined_agent(cluster, *prefix):
            wait_for_export(cluster)
            uri = cluster.attach_disk("payments")
            stack.enter_context(connect_nbd(uri)).pwrite(bytes(512), 0)
        with run_confined_agent(cluster, *prefix):
            wait_for_export(cluster)
            expect_refusal(start_domain(), "is in use by another VM")
            with connect_nbd(uri):
                pass
            start_domain(check=True)


def test_vhost_user_guest_keeps_its_disk(cluster, start_domain):
    set_features, get_features = 2, 1
    with socket.socket(socket.AF_UNIX) as guest:
        guest.connect(cluster.attach_disk("payments", protocol="vhost-user"))
        negotiation = struct.pack("<IIIQ", set_features, 1, 8, 0)
        guest.sendall(negotiation + struct.pack("<III", get_features, 1, 0))
        assert guest.recv(20, socket.MSG_WAITALL)
        cluster.control("kill", "host-0")
        # This message makes the agent's child close its copy of the connection.
        with contextlib.suppress(ConnectionError):
            guest.sendall(negotiation)
            assert not guest.recv(1)
    cluster.control("start", "host-0")
    wait_for_export(cluster)
    expect_refusal(start_domain(), "is in use by another VM")


def test_paused_writer_keeps_its_disk_after_the_agent_closes_it(cluster):
    uri = cluster.create_attached_disk("limited", limit=100)
    writer = nbd.NBD()
    writer.connect_uri(uri)
    writer.pwrite(bytes(512), 0)
    # This unread reply and the reader's exceed one window of the limit.
    writer.aio_pread(nbd.Buffer(2 << 20), 0)
    assert select.select([writer.aio_get_fd()], [], [], 60)[0]
    with cluster.expect_log_message("host-0", "its unread replies"):
        run_program("qemu-io", "-r", "-f", "raw", "-c", "read 0 2M", uri)
    expect_refusal(cluster.run("disk", "detach", "limited", check=False), "1 connected client")
