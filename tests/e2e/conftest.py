"""Fixtures that start local clusters. FLOWDISK_KEEP=1 keeps their directories."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest
from local_cluster import FLOWDISK, Cluster, wait_until

DEFAULT_OPTIONS = {"server_size": "1G"}
LOG_TAIL_LINE_COUNT = 25


def list_node_processes(cluster):
    """Returns the name and command line of each process that names a node's configuration file,
    and of each socket holder."""
    commands = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            name = path.with_name("comm").read_text(errors="replace").strip()
            commands.append(f"{name}: " + path.read_text(errors="replace").replace("\0", " "))
    markers = (f"--config {cluster.directory}/nodes/", f"flowdisk-holder {cluster.directory}/")
    return [command for command in commands if any(marker in command for marker in markers)]


def remove_cluster(cluster):
    """Stops the cluster and prints the end of each log, which pytest shows after a failure."""
    cluster.control("down", check=False)
    for path in sorted(cluster.directory.glob("logs/*.log")):
        lines = path.read_text(errors="replace").splitlines()
        print(f"--- {path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
    if not os.environ.get("FLOWDISK_KEEP"):
        shutil.rmtree(cluster.directory)
    # These children exit only after their node, and a holder also after its last guest.
    child_names = ("flowdisk-holder:", "flowdisk-crl:")
    processes = list_node_processes(cluster)
    assert [process for process in processes if not process.startswith(child_names)] == []
    wait_until(lambda: not list_node_processes(cluster), "the nodes' children exit", 10)


def create_cluster(cluster, options):
    """Release 0.2.1 fails at the last step of `up` if one etcd request takes over 500 ms, and tells
    its user to generate the configuration again. The current program must succeed at once."""
    result = cluster.control("up", check=cluster.program == FLOWDISK, **options)
    if result.returncode != 0:
        assert "the pool has not recorded the new names" in result.stderr, result.stderr
        cluster_file = cluster.directory / "cluster.toml"
        wait_until(
            lambda: not cluster.run(
                "config", "generate", cluster_file, output=cluster.directory, check=False
            ).returncode,
            "the pool records the names",
        )


def provide_cluster_factory():
    with contextlib.ExitStack() as cleanup:

        def start(program=FLOWDISK, **options):
            cluster = Cluster(tempfile.mkdtemp(prefix="flowdisk-test-"), program)
            cleanup.callback(remove_cluster, cluster)
            create_cluster(cluster, {**DEFAULT_OPTIONS, **options})
            # `up` also accepts a pool that still rebuilds after 20 s.
            cluster.wait_until_ready()
            return cluster

        yield start


@pytest.fixture
def start_cluster():
    """A function that takes the options of `cluster up`: start_cluster(servers=3, etcd=1)."""
    yield from provide_cluster_factory()


@pytest.fixture(scope="module")
def start_module_cluster():
    """Like start_cluster, for clusters that the tests of one module share."""
    yield from provide_cluster_factory()


@pytest.fixture
def cluster(start_cluster):
    """A default cluster for one test."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster):
    """A small cluster for tests that inject no fault and use disk names of their own."""
    return start_module_cluster(servers=3, managers=1, etcd=1)
