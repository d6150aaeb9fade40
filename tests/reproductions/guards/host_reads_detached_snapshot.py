#!/usr/bin/python3
"""A host still reads a snapshot after its detachment (X4).

host-0 attaches and detaches `db@s` three times, and keeps each token. During a fourth attachment,
its certificate opens a session with each of them, and reads.

--control keeps no token.
"""

import time

from host_client import HostClient, load_attachment
from local_pool import LocalPool, SetupError, connect_nbd, create_block, run_script, wait_until


def can_read(pool, attachment):
    client = HostClient(pool, "host-0", "server-0")
    session = {"attach_epoch": attachment.attach_epoch, "counter": 1, "nonce": 1}
    client.exchange_open_request(
        disk=attachment.disk, session=session, token=attachment.token, view=attachment.view
    )
    group_epoch = client.fetch_map().groups[0].epoch
    return client.exchange_io_request(attachment.disk, session, 0, group_epoch, 0)


def attach_snapshot(pool, former_ids):
    pool.run("snapshot", "attach", "db@s", "--host", "host-0")

    def find_new_attachment():
        try:
            attachment = load_attachment(pool, "host-0", "db@s")
        except StopIteration:
            return None
        return attachment if attachment.disk not in former_ids else None

    wait_until(find_new_attachment, "the agent's state file has the attachment")
    former_ids.add((attachment := find_new_attachment()).disk)
    return attachment


def main(is_control):
    with LocalPool("pool.group_count=1", servers=2) as pool:
        connect_nbd(pool.create_attached_disk("db", "1M")).pwrite(create_block("data"), 0)
        pool.run("snapshot", "create", "db@s")
        former_ids, former_attachments = set(), []
        for _ in range(0 if is_control else 3):
            former_attachments.append(attach_snapshot(pool, former_ids))
            pool.run("snapshot", "detach", "db@s", "--host", "host-0")
        attachment = attach_snapshot(pool, former_ids)
        # The servers read the revocations once per second.
        deadline = time.monotonic() + 10
        while (read_count := sum(can_read(pool, former) for former in former_attachments)) > 0:
            if time.monotonic() > deadline:
                break
            time.sleep(0.5)
        if not can_read(pool, attachment):
            raise SetupError("the token of the current attachment does not read")
        return read_count > 0, f"expected no read with a detached token, got {read_count}"


run_script(main)
