#!/usr/bin/python3
"""A host with only a read-only snapshot makes the servers exit, again after each start (X13, N2,
N6, B3).

host-1 has the snapshot `db@s` attached, and its agent is stopped. With a read-only session, its
certificate sends each server a `WriteReplay` of one sector per group, which the server stores under
the reader's id. The devices are then replaced in turn. Each rebuild copies those extents, which
gives that id a fence. Each later open of the reader ends the server, here the ordinary one of the
agent. The script starts the servers that exit, as the systemd unit does, and reads a disk on
host-0.

--control sends replays without a write.
"""

import contextlib
import time

import nbd
from host_client import HostClient, load_attachment
from local_pool import LocalPool, connect_nbd, create_block, read_label, reconnect_nbd, run_script


def replay_writes(pool, server_index, attachment, is_control):
    client = HostClient(pool, "host-1", f"server-{server_index}")
    session = {"attach_epoch": attachment.attach_epoch, "counter": 1, "nonce": 1}
    client.exchange_open_request(
        disk=attachment.disk, session=session, token=attachment.token, view=attachment.view
    )
    writes = [] if is_control else [{"offset": 0, "length": 512, "session": session, "sequence": 1}]
    for index, group in enumerate(client.fetch_map().groups):
        if any(member.server == server_index for member in group.members):
            replay = {"group": index, "group_epoch": group.epoch, "writes": writes}
            client.exchange_open_request(disk=attachment.disk, session=session, replay=replay)


def main(is_control):
    with LocalPool("pool.group_count=24", hosts=2) as pool:
        disk = connect_nbd(pool.create_attached_disk("db", "4M"))
        disk.pwrite(create_block("data"), 0)
        pool.run("snapshot", "create", "db@s")
        uri = pool.run("snapshot", "attach", "db@s", "--host", "host-1").stdout.strip()
        attachment = load_attachment(pool, "host-1", "db@s")
        pool.wait_until_ready()
        pool.control("stop", "host-1")
        for server_index in range(len(pool.servers)):
            with contextlib.suppress(OSError):
                replay_writes(pool, server_index, attachment, is_control)
        for server in pool.servers:
            pool.control("wipe", server)
            pool.wait_for_rebuild(servers_up=2)
            pool.control("start", server)
            pool.wait_for_rebuild(servers_up=3)
            time.sleep(3)
        pool.control("start", "host-1", check=False)
        backup = reconnect_nbd(uri)
        backup.aio_pread(nbd.Buffer(4096), 0)

        exit_count = 0
        longest_stall = 0
        read_time = time.monotonic()
        deadline = read_time + 30
        while time.monotonic() < deadline:
            time.sleep(0.5)
            if stopped := sorted(set(pool.servers) - set(pool.get_process_ids())):
                exit_count += len(stopped)
                pool.control("start", *stopped, check=False)
            has_read = read_label(disk, timeout=1) == "data"
            longest_stall = max(longest_stall, time.monotonic() - read_time)
            read_time = time.monotonic() if has_read else read_time
        print(
            *(line for line in pool.read_log("server-0").splitlines() if "::at" in line), sep="\n"
        )
        return (
            exit_count > 0,
            f"expected no exit of a server in 30 s, got {exit_count}; host-0 completed no read for"
            f" {longest_stall:.1f} s",
        )


run_script(main)
