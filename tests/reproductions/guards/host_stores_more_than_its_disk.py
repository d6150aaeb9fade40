#!/usr/bin/python3
"""The host of a disk of 1 MiB stores more than that on a server (X4, X24).

The agent of host-0 is stopped. Its certificate opens a session, writes the last fragment, and then
64 more after the disk's end. With --layers, it writes the first fragment of 64 further layers.

--control writes the first fragment each time.
"""

import sys
import time

from host_client import LAYER_BYTES, HostClient, load_attachment
from local_pool import MIB, LocalPool, SetupError, connect_nbd, run_script

FRAGMENT = b"x" * 65536
WRITE_COUNT = 64


def main(is_control):
    with LocalPool("pool.group_count=1", servers=2) as pool:
        connect_nbd(pool.create_attached_disk("vm", "1M")).pread(512, 0)
        pool.control("stop", "host-0")
        attachment = load_attachment(pool, "host-0", "vm")
        client = HostClient(pool, "host-0", "server-0")
        session = {"attach_epoch": attachment.attach_epoch, "counter": 2**32 - 1, "nonce": 1}
        client.exchange_open_request(disk=attachment.disk, session=session, token=attachment.token)
        target = attachment.disk, session, 0, client.fetch_map().groups[0].epoch
        if not client.exchange_io_request(*target, MIB - len(FRAGMENT), 1, FRAGMENT):
            raise SetupError("the server refuses the disk's last fragment")
        time.sleep(2)
        if is_control:
            offsets = [0] * WRITE_COUNT
        elif "--layers" in sys.argv:
            offsets = [(index + 1) * LAYER_BYTES for index in range(WRITE_COUNT)]
        else:
            offsets = [MIB + index * len(FRAGMENT) for index in range(WRITE_COUNT)]
        stored_offsets = {
            offset
            for sequence, offset in enumerate(offsets, start=2)
            if client.exchange_io_request(*target, offset, sequence, FRAGMENT)
        }
        excess_bytes = len(stored_offsets - {0}) * len(FRAGMENT)
        return excess_bytes > 0, f"expected no data beyond the disk, got {excess_bytes} bytes"


run_script(main)
