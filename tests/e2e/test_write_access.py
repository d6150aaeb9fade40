"""No order of agent restarts, transfers and reconnections returns a lost write access (VM-54)."""

import contextlib
import itertools
import platform
import re
import socket
import subprocess
from pathlib import Path

import psutil
import pytest
from local_cluster import FLOWDISK, RELEASED_PROGRAM, get_socket_path, wait_until
from reconnecting_client import start_client_process
from socket_holder import pause_agent_and_kill_holder
from test_disconnected_guest import can_read, has_stored_client, run_confined_agent

PROTOCOLS = ("nbd", "vhost-user")
# The older connection's protocol, the newer one's, and when the newer one connects and writes.
CASES = list(itertools.product(PROTOCOLS, PROTOCOLS, ("before", "after")))


@pytest.fixture(scope="module")
def pool(start_module_cluster):
    return start_module_cluster(servers=3, managers=1, etcd=1, hosts=1)


def is_refusing_connections(path):
    with socket.socket(socket.AF_UNIX) as probe:
        return probe.connect_ex(path) != 0


def end_agent(cluster, fault, socket_paths, paused_holders):
    """The connections stay in a holder that is paused until `paused_holders` closes."""
    (node,) = cluster.list_nodes("host")
    agent = psutil.Process(node["pid"])
    (holder,) = (child for child in agent.children() if child.name() == "flowdisk-holder")
    if fault == "crash-with-holder":
        pause_agent_and_kill_holder(agent)
    cluster.control("stop" if fault == "stop" else "kill", "host-0")
    if fault == "crash-and-pause-holder":
        wait_until(lambda: all(map(is_refusing_connections, socket_paths)), "the listeners close")
        holder.suspend()
        paused_holders.callback(holder.resume)


@pytest.mark.parametrize(
    "faults",
    [
        ["stop"],
        ["crash"],
        ["crash-with-holder"],
        ["crash-and-pause-holder"],
        *map(list, itertools.product(["crash-with-holder", "crash-and-pause-holder"], repeat=2)),
    ],
    ids="+".join,
)
def test_older_connection_cannot_write_after_a_newer_one(pool, faults):
    exports = {}
    for index, case in enumerate(CASES):
        pool.run("disk", "create", f"disk-{index}", size="8M")
        exports[case] = pool.run_json("disk", "attach", f"disk-{index}", host="host-0")
    socket_paths = [export["vhost_user_socket"] for export in exports.values()]

    def take_write_access(time_label):
        for case in CASES:
            if case[2] == time_label:
                newer(case, "connect", case[1], exports[case])
                assert newer(case, "execute_request", "write", b"N") == "ok", case

    try:
        with start_client_process() as older, start_client_process() as newer:
            for case in CASES:
                older(case, "connect", case[0], exports[case])
                assert older(case, "execute_request", "write", b"0") == "ok", case
            # The agent ends before a lazy save of its state file.
            take_write_access("before")
            with contextlib.ExitStack() as paused_holders:
                for index, fault in enumerate(faults):
                    end_agent(pool, fault, socket_paths, paused_holders)
                    if index == 0:
                        for case in CASES:
                            older(case, "submit_request", "write", b"1")
                    pool.control("start", "host-0")
                    if index == 0:
                        take_write_access("after")
            results = {}
            for case in CASES:
                # This write may precede the newer connection's.
                older(case, "wait_for_result")
                results[case] = (
                    older(case, "execute_request", "write", b"2"),
                    older(case, "execute_request", "read"),
                    newer(case, "execute_request", "write", b"N"),
                )
        assert results == dict.fromkeys(CASES, ("error", b"N", "ok"))
    finally:
        pool.control("start", "host-0", check=False)
        for index in range(len(CASES)):
            pool.run("disk", "detach", f"disk-{index}", force=True)
            pool.run("disk", "delete", f"disk-{index}")


def test_reconnections_of_one_process_keep_their_order_over_vhost_user(pool):
    pool.run("disk", "create", "shared", size="8M")
    export = pool.run_json("disk", "attach", "shared", host="host-0")
    with start_client_process() as call:
        for name in ("older", "newer"):
            call(name, "connect", "vhost-user", export)
            assert call(name, "execute_request", "write", b"1") == "ok"
        for order in [("older", "newer"), ("newer", "older")]:
            end_agent(pool, "crash-with-holder", [], None)
            pool.control("start", "host-0")
            results = {name: call(name, "execute_request", "write", b"2") for name in order}
            assert results == {"older": "error", "newer": "ok"}


def test_ambiguous_nbd_reconnections_of_one_process_are_refused(pool):
    pool.run("disk", "create", "ambiguous", size="8M")
    export = pool.run_json("disk", "attach", "ambiguous", host="host-0")
    with start_client_process() as call:
        for name in ("older", "newer"):
            call(name, "connect", "nbd", export)
            assert call(name, "execute_request", "write", b"1") == "ok"
        end_agent(pool, "crash-with-holder", [], None)
        pool.control("start", "host-0")
        for name in ("older", "newer"):
            assert call(name, "execute_request", "write", b"2") == "error"
        call("newest", "connect", "nbd", export)
        assert call("newest", "execute_request", "read") == b"1"
        assert call("newest", "execute_request", "write", b"3") == "ok"


def test_nbd_client_of_another_pid_namespace_does_not_regain_it(pool):
    pool.run("disk", "create", "confined", size="8M")
    export = pool.run_json("disk", "attach", "confined", host="host-0")
    has_pidfs = tuple(map(int, re.findall(r"\d+", platform.release())[:2])) >= (6, 9)

    @contextlib.contextmanager
    def run_agent():
        with run_confined_agent(pool, "--pid", "--mount-proc"):
            wait_until(lambda: can_read(export["nbd_uri"]), "the agent exports the disk")
            yield
        wait_until(lambda: is_refusing_connections(export["vhost_user_socket"]), "the agent ends")

    pool.control("stop", "host-0")
    try:
        with start_client_process() as older, start_client_process() as newer:
            with run_agent():
                for call in (older, newer):
                    call("vm", "connect", "nbd", export)
                    assert call("vm", "execute_request", "write", b"1") == "ok"
            with run_agent():
                assert older("vm", "execute_request", "write", b"2") == "error"
                # Without pidfs the agent cannot tell the two processes apart.
                expected = "ok" if has_pidfs else "error"
                assert newer("vm", "execute_request", "write", b"3") == expected
    finally:
        pool.control("start", "host-0")


def test_guest_keeps_its_connection_and_write_access_across_upgrades_and_a_rollback(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers=3, managers=1, etcd=1, hosts=1)
    cluster.run("disk", "create", "vm", size="8M")
    export = cluster.run_json("disk", "attach", "vm", host="host-0")
    with start_client_process() as call:
        # The first guest leaves a stored writer, which is outdated at the second upgrade.
        for guest, programs in [("first", [FLOWDISK, RELEASED_PROGRAM]), ("second", [FLOWDISK])]:
            call(guest, "connect", "vhost-user", export)
            for cluster.program in programs:
                assert call(guest, "execute_request", "write", b"1") == "ok"
                cluster.control("stop", "host-0")
                cluster.control("start", "host-0")
                assert call(guest, "execute_request", "write", b"2") == "ok"
            assert call(guest, "get_connection_count") == 1


def restart_agent_as(cluster, program):
    cluster.control("stop", "host-0")
    cluster.program = program
    cluster.control("start", "host-0")


@contextlib.contextmanager
def start_two_writers(cluster, before_change=lambda export: None):
    """Yields the calls of two processes with NBD connections. The first has lost its access."""
    cluster.run("disk", "create", "vm", size="8M")
    export = cluster.run_json("disk", "attach", "vm", host="host-0")
    with start_client_process() as older, start_client_process() as newer:
        older("vm", "connect", "nbd", export)
        assert older("vm", "execute_request", "write", b"1") == "ok"
        wait_until(lambda: has_stored_client(cluster), "the agent has saved its state")
        before_change(export)
        newer("vm", "connect", "nbd", export)
        assert newer("vm", "execute_request", "write", b"2") == "ok"
        assert older("vm", "execute_request", "write", b"3") == "error"
        yield older, newer


def expect_only_newer_to_write(older, newer):
    assert older("vm", "wait_for_result") == "error"
    assert newer("vm", "execute_request", "read") == b"2"
    assert newer("vm", "execute_request", "write", b"5") == "ok"


def test_former_writer_stays_one_after_a_crash_if_its_file_cannot_be_written(start_cluster):
    cluster = start_cluster(servers=3, managers=1, etcd=1, hosts=1)
    state_path = cluster.get_state_directory("host-0") / "host.state"
    earlier_states = []

    def block_record_file(export):
        path = Path(get_socket_path(export["nbd_uri"])).with_suffix(".writer.new")
        (path / "entry").mkdir(parents=True)
        earlier_states.append(state_path.read_bytes())

    with start_two_writers(cluster, block_record_file) as (older, newer):
        cluster.control("kill", "host-0")
        # As if the crash had preceded the next save.
        state_path.write_bytes(earlier_states[0])
        cluster.control("start", "host-0")
        older("vm", "submit_request", "write", b"4")
        expect_only_newer_to_write(older, newer)
    # Removes the shared memory segment.
    cluster.run("disk", "detach", "vm", force=True)


def test_former_writer_stays_one_after_an_upgrade(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers=3, managers=1, etcd=1, hosts=1)
    with start_two_writers(cluster) as (older, newer):
        restart_agent_as(cluster, FLOWDISK)
        older("vm", "submit_request", "write", b"4")
        expect_only_newer_to_write(older, newer)


def test_former_writer_waits_during_a_rollback(start_cluster):
    cluster = start_cluster(program=RELEASED_PROGRAM, servers=3, managers=1, etcd=1, hosts=1)
    restart_agent_as(cluster, FLOWDISK)
    with start_two_writers(cluster) as (older, newer):
        restart_agent_as(cluster, RELEASED_PROGRAM)
        assert newer("vm", "execute_request", "read") == b"2"
        assert newer("vm", "get_connection_count") == 2
        older("vm", "submit_request", "write", b"4")
        restart_agent_as(cluster, FLOWDISK)
        expect_only_newer_to_write(older, newer)
        assert older("vm", "get_connection_count") == 1


def test_operator_sees_which_process_took_the_write_access(pool):
    pool.run("disk", "create", "vm", size="8M")
    export = pool.run_json("disk", "attach", "vm", host="host-0")
    with start_client_process() as guest:
        guest("vm", "connect", "vhost-user", export)
        command = ["qemu-io", "-f", "raw", "-c", "write 0 512", export["nbd_uri"]]
        with subprocess.Popen(command) as tool:
            assert tool.wait() == 0
        # The name outlives that process and the agent.
        pool.control("kill", "host-0")
        pool.control("start", "host-0")
        for _ in range(3):
            assert guest("vm", "execute_request", "write", b"1") == "error"
        wait_until(
            lambda: pool.run_json("disk", "diagnose", "vm")["flow"]["failed_requests"] == 3
            and pool.get_status()["flows"]["failing"] == 1
        )
        name = f"qemu-io (process {tool.pid})"
        assert name in " ".join(pool.run("disk", "diagnose", "vm").stdout.split())
        wait_until(lambda: name in pool.run("event", "list", type="requests_failed").stdout)
        assert "1 failing" in pool.run("status").stdout
        _, metrics = pool.send_request("GET", "/metrics")
        assert "flowdisk_failing_flows 1" in metrics
        assert 'flowdisk_flow_failed_requests_total{disk="vm",host="host-0"} 3' in metrics
        assert 'flowdisk_flow_failing{disk="vm",host="host-0",cause="write_access_lost"}' in metrics
