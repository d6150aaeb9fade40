"""An agent always has a socket holder, or status says that it has none (VM-61)."""

import contextlib
import resource

import psutil
import pytest
from local_cluster import get_socket_path, wait_until
from raw_nbd_client import RawNbdClient
from reconnecting_client import start_client_process
from socket_holder import find_agent, find_holder

PROTOCOLS = ("nbd", "vhost-user")


@pytest.fixture(scope="module")
def pool(start_module_cluster):
    return start_module_cluster(servers=3, managers=1, etcd=1, hosts=1)


def has_holder_problem(cluster):
    return "flowdisk-holder does not run" in " ".join(cluster.run("status").stdout.split())


def has_replacement(agent, holder):
    with contextlib.suppress(ValueError, psutil.NoSuchProcess):
        return find_holder(agent) != holder
    return False


def has_ended(process):
    """The main thread is a zombie while the others still exit, and `waitpid` waits for them."""
    return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1


@contextlib.contextmanager
def expect_connections_to_survive(cluster, name):
    """Opens a connection over each protocol, and restarts the agent after the block."""
    with start_client_process() as call:
        for protocol in PROTOCOLS:
            cluster.run("disk", "create", f"{name}-{protocol}", size="8M")
            export = cluster.run_json("disk", "attach", f"{name}-{protocol}", host="host-0")
            call(protocol, "connect", protocol, export)
            assert call(protocol, "execute_request", "write", b"1") == "ok"
        yield
        cluster.control("start", "host-0")
        for protocol in PROTOCOLS:
            assert call(protocol, "execute_request", "read") == b"1"
            assert call(protocol, "execute_request", "write", b"2") == "ok"
            assert call(protocol, "get_connection_count") == 1


def test_replacement_keeps_the_connections_through_a_crash(pool):
    with expect_connections_to_survive(pool, "crash"):
        agent = find_agent(pool)
        for _ in range(2):
            holder = find_holder(agent)
            holder.kill()
            wait_until(lambda holder=holder: has_replacement(agent, holder), "a new holder runs")
            # The agent answers only after it has sent all connections.
            pool.create_attached_disk(f"after-{holder.pid}", size="8M")
        pool.control("kill", "host-0")


def test_agent_replaces_its_holder_before_it_stops(pool):
    with expect_connections_to_survive(pool, "stop"):
        agent = find_agent(pool)
        holder = find_holder(agent)
        agent.suspend()
        holder.kill()
        wait_until(lambda: has_ended(holder), "the holder ends")
        agent.terminate()
        agent.resume()
        wait_until(lambda: not pool.list_nodes("host")[0]["pid"], "the agent ends")


def test_agent_replaces_a_holder_that_does_not_read(pool):
    path = get_socket_path(pool.create_attached_disk("busy", size="8M"))
    with expect_connections_to_survive(pool, "stall"):
        agent = find_agent(pool)
        holder = find_holder(agent)
        holder.suspend()

        def connect_until_replaced():
            for _ in range(100):
                with RawNbdClient(path):
                    pass
            return has_replacement(agent, holder)

        try:
            wait_until(connect_until_replaced, "a new holder runs")
        finally:
            with contextlib.suppress(psutil.NoSuchProcess):
                holder.resume()
        pool.control("stop", "host-0")


def test_status_names_a_host_that_cannot_start_a_holder(pool):
    with expect_connections_to_survive(pool, "limit"):
        agent = find_agent(pool)
        limits = agent.rlimit(resource.RLIMIT_NOFILE)
        agent.rlimit(resource.RLIMIT_NOFILE, (3, limits[1]))
        try:
            find_holder(agent).kill()
            wait_until(lambda: has_holder_problem(pool), "status names the holder")
            assert pool.get_status()["health"] != "ok"
        finally:
            agent.rlimit(resource.RLIMIT_NOFILE, limits)
        wait_until(lambda: not has_holder_problem(pool), "a new holder runs")
        pool.control("kill", "host-0")
