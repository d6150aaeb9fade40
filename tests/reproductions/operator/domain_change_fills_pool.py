#!/usr/bin/python3
"""`server update`, `add` and `abandon` lower the data limit below the stored data (O20, O25).

New writes get ENOSPC and a recoverable disk is purged. --control leaves the command out.
update: 4 servers, 52% full (limit 71%). Two of them get a common failure domain (limit 47%).
add: 4 servers in one domain, 52% full, plus two equal ones in a second domain.
abandon: 4 servers, 52% full. One fails and is abandoned after the rebuild; `remove` would refuse.
"""

import time

from agent_pool import run_main
from operator_pool import Cluster, wait_until
from pool_steps import MIB, add_server, create_filled_disk, measure_writes, wait_until_settled

USED_SHARE = 0.52
DELETED_MIB = 12


def set_failure_domain(cluster, servers, domain):
    path = cluster.directory / "cluster.toml"
    for server in servers:
        line = f'name = "{server}"\n'
        path.write_text(path.read_text().replace(line, f'{line}failure_domain = "{domain}"\n'))
    cluster.run("config", "generate", path, "--output", cluster.directory)
    return [cluster.run("server", "update", server, check=False) for server in servers]


def run_test(arguments):
    domain_count = 1 if arguments.case == "add" else 0
    with Cluster(servers=4, hosts=1, server_size="256M", failure_domains=domain_count) as cluster:
        filled_mib = int(cluster.get_status()["capacity_bytes"] * USED_SHARE / 2 / MIB)
        create_filled_disk(cluster, "deleted", DELETED_MIB).close()
        cluster.run("disk", "detach", "deleted")
        client = create_filled_disk(cluster, "live", filled_mib - DELETED_MIB)
        cluster.run("disk", "delete", "deleted")
        time.sleep(7)
        assert len(cluster.run_json("disk", "list-deleted")) == 1
        if arguments.control:
            pass
        elif arguments.case == "update":
            results = set_failure_domain(cluster, ["server-0", "server-1"], "rack-a")
            print(*(result.stdout + result.stderr for result in results), sep="")
            if any("the pool stores" in result.stderr for result in results):
                return False, "expected a refused update, got that"
            assert all(result.returncode == 0 for result in results)
        elif arguments.case == "abandon":
            cluster.control("kill", "server-3")
            wait_until(lambda: cluster.get_status()["servers_up"] == 3, "the eviction")
            time.sleep(3)
            wait_until(lambda: cluster.get_status()["degraded_groups"] == 0, "the rebuild")
            assert len(cluster.run_json("disk", "list-deleted")) == 1
            result = cluster.run("server", "abandon", "server-3", check=False)
            if "the pool stores" in result.stderr:
                return False, "expected a refused abandonment, got that"
            assert result.returncode == 0, result.stderr
        else:
            for server in ("server-8", "server-9"):
                result = add_server(cluster, server, "256M", "domain-1", check=False)
                if "the pool stores" in result.stderr:
                    return False, "expected a refused addition, got that"
                assert result.returncode == 0, result.stderr
        time.sleep(2.5)
        early = measure_writes(client, 2048, 2049, 2)
        wait_until_settled(cluster)
        time.sleep(35)
        late = measure_writes(client, 2050, 2052, 2)
        deleted_count = len(cluster.run_json("disk", "list-deleted"))
        print(
            cluster.run("status").stdout, cluster.run("event", "list", "--disk", "deleted").stdout
        )
        return bool(early[1] or late[1] or not deleted_count), (
            f"expected no ENOSPC and 1 recoverable disk, got {early[1]} errors in"
            f" {early[0]} writes, {late[1]} in {late[0]} 35 s after the last move, and"
            f" {deleted_count} recoverable disks"
        )


run_main(
    run_test,
    __doc__,
    lambda parser: parser.add_argument(
        "--case", choices=["update", "add", "abandon"], default="update"
    ),
)
