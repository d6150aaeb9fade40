#!/usr/bin/python3
"""`metadata restore` fails if the first server has changed its address since the backup (O27).

The command asks server-0 at the backup's address, learns the new one from the next server's map,
and does not ask again. It reports that the running server-0 "must run", and suggests --lost-server.

--control changes the address of the last server instead.
"""

import socket

from agent_pool import run_main
from operator_pool import Cluster


def change_address(cluster, name):
    cluster_file = cluster.directory / "cluster.toml"
    text = cluster_file.read_text()
    for address in cluster.run_json("server", "show", name)["addresses"]:
        host = address.rpartition(":")[0]
        with socket.create_server((host, 0)) as listener:
            text = text.replace(f'"{address}"', f'"{host}:{listener.getsockname()[1]}"')
    cluster.control("stop", name)
    cluster_file.write_text(text)
    cluster.run("config", "generate", cluster_file, "--output", cluster.directory)
    cluster.run("server", "update", name)
    cluster.control("start", name)
    cluster.run("wait", "--timeout", 60)


def run_test(arguments):
    with Cluster() as cluster:
        cluster.back_up_metadata()
        change_address(cluster, "server-2" if arguments.control else "server-0")
        cluster.erase_etcd()
        result = cluster.run("metadata", "restore", cluster.backup_path, check=False)
        return result.returncode != 0, (
            "expected the restore to succeed with every server running, got: "
            + (result.stderr or result.stdout).strip()
        )


run_main(run_test, __doc__)
