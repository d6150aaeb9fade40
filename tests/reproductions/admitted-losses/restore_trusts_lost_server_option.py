#!/usr/bin/python3
"""A restore with --lost-server for every server that has the newest map returns old data silently
(O27, B1).

server-0 is down, and the pool rebuilds without it. A client writes. The other two servers and etcd
then lose their data. The restore takes server-0's outdated map, in which its copies are complete.
No step asks for
--accept-data-loss for those groups.

--control keeps server-1's device, whose map shows that server-0 is outdated.
"""

import time

from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    connect_nbd,
    create_block,
    read_labels,
    reconnect_nbd,
    run_script,
)

OFFSETS = range(0, 48 * STRIPE_BYTES, STRIPE_BYTES)


def main(is_control):
    with LocalPool() as pool:
        backup_path = pool.root / "metadata.json"
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for offset in OFFSETS:
            handle.pwrite(create_block("old"), offset)
        time.sleep(2)
        pool.run("metadata", "backup", backup_path)
        pool.control("kill", "server-0")
        pool.wait_for_rebuild(servers_up=2)
        for offset in OFFSETS:
            handle.pwrite(create_block("new"), offset)
        time.sleep(2)
        pool.crash_nodes(pool.get_process_ids())
        lost_servers = ["server-2"] if is_control else ["server-1", "server-2"]
        pool.control("wipe", *lost_servers)
        pool.control("start", *(set(pool.servers) - set(lost_servers)))
        pool.erase_etcd()
        result = pool.run(
            "metadata",
            "restore",
            backup_path,
            *(f"--lost-server={name}" for name in lost_servers),
            check=False,
        )
        print(
            f"metadata restore: status {result.returncode}, output"
            f" {result.stdout + result.stderr!r}"
        )
        if result.returncode != 0:
            return False, "expected 0 stale reads or a refusal, got a refusal"
        pool.control("start", "manager-0", "coordinator-0", "host-0", *lost_servers)
        labels = read_labels(reconnect_nbd(uri), OFFSETS, 30)
        return (
            "old" in labels,
            (
                f"expected 0 stale reads of {len(labels)}, got {labels.count('old')}, and"
                f" {labels.count('timeout')} timeouts; problems: {pool.get_status()['problems']}"
            ),
        )


run_script(main)
