#!/usr/bin/python3
"""The host of a disk can erase that disk's snapshots, and so the clones on other hosts (X4, N1,
N5).

host-0 has the disk `golden`, and host-1 the clone `web` of `golden@v1`.
With the open session of `golden`, the certificate of host-0 sends each server a `WriteReplay` that
lists a trim in the sealed layer 0. A plain trim of that layer is refused with `kSealed`.

--control names the disk's top layer instead, which changes `golden` alone.
"""

import contextlib
import time

from host_client import LAYER_BYTES, HostClient, load_attachment
from local_pool import (
    STRIPE_BYTES,
    LocalPool,
    SetupError,
    connect_nbd,
    create_block,
    read_labels,
    run_script,
)

GROUP_COUNT = 48
OFFSETS = [index * STRIPE_BYTES for index in range(GROUP_COUNT)]


def count_labels(handle):
    labels = read_labels(handle, OFFSETS, 15)
    return {label: labels.count(label) for label in set(labels)}


def replay_trims(pool, server_index, attachment, layer):
    client = HostClient(pool, "host-0", f"server-{server_index}")
    session = {"attach_epoch": attachment.attach_epoch, "counter": 0, "nonce": 0}
    # The refusal of a lower session names the agent's session.
    fence = client.exchange_open_request(
        disk=attachment.disk, session=session, token=attachment.token
    ).fence
    session.update(counter=fence.counter, nonce=fence.nonce)
    trim = {
        "offset": layer * LAYER_BYTES,
        "length": STRIPE_BYTES,
        "session": session,
        "sequence": 1_000_000,
        "is_zero": True,
    }
    for index, group in enumerate(client.fetch_map().groups):
        if any(member.server == server_index for member in group.members):
            replay = {"group": index, "group_epoch": group.epoch, "writes": [trim]}
            client.exchange_open_request(disk=attachment.disk, session=session, replay=replay)


def main(is_control):
    with LocalPool(f"pool.group_count={GROUP_COUNT}", hosts=2) as pool:
        golden = connect_nbd(pool.create_attached_disk("golden", "3M"))
        for offset in OFFSETS:
            golden.pwrite(create_block("data"), offset)
        pool.run("snapshot", "create", "golden@v1")
        pool.run("disk", "create", "web", "--from", "golden@v1")
        clone = connect_nbd(pool.attach_disk("web", "host-1"))
        snapshot = connect_nbd(
            pool.run("snapshot", "attach", "golden@v1", "--host", "host-1").stdout.strip()
        )
        time.sleep(5)
        expected = {"data": GROUP_COUNT}
        if count_labels(clone) != expected or count_labels(snapshot) != expected:
            raise SetupError("the clone or the snapshot lacks the data before the trigger")

        attachment = load_attachment(pool, "host-0", "golden")
        for server_index in range(len(pool.servers)):
            with contextlib.suppress(OSError):
                replay_trims(pool, server_index, attachment, layer=1 if is_control else 0)
        time.sleep(1)
        results = {"clone": count_labels(clone), "snapshot": count_labels(snapshot)}
        print("golden:", count_labels(golden))
        return (
            any(counts != expected for counts in results.values()),
            f"expected {expected} in the clone and the snapshot on host-1, got {results}",
        )


run_script(main)
