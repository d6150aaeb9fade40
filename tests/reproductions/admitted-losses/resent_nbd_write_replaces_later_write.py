#!/usr/bin/python3
"""QEMU's resent write takes effect twice, and replaces a later acknowledged write (B2).

W1 crosses a stripe boundary, and its second half waits for a paused server. A read sees its first
half. W2 overwrites that sector and is acknowledged. The agent crashes, QEMU reconnects and resends
W1.

QEMU resends only with --kill-holder. --control does not crash the agent.
"""

import os
import signal
import time

from local_pool import STRIPE_BYTES, LocalPool, QemuClient, connect_nbd, create_block, run_script


def main(is_control):
    with LocalPool() as pool:
        uri = pool.create_attached_disk("vm", "4M")
        handle = connect_nbd(uri)
        for index in range(6):
            handle.pwrite(create_block(index), index * STRIPE_BYTES)
        handle.shutdown()
        holders = [set(pool.find_holders(create_block(index))) for index in range(6)]
        stripe = next(index for index in range(1, 6) if holders[index] != holders[index - 1])
        (slow_server,) = holders[stripe] - holders[stripe - 1]
        offset = stripe * STRIPE_BYTES - 512
        client = QemuClient(pool, uri)
        process_ids = pool.get_process_ids()

        os.kill(process_ids[slow_server], signal.SIGSTOP)
        client.execute_command(f"aio_write -q -P 1 {offset} 1024")
        time.sleep(0.1)
        values = [client.read_byte(offset)]
        client.execute_command(f"write -P 2 {offset} 512")
        values.append(client.read_byte(offset))
        if not is_control:
            pool.kill_agent("host-0")
        os.kill(process_ids[slow_server], signal.SIGCONT)
        pool.control("start", "host-0")
        client.execute_command("aio_flush")
        values.append(client.read_byte(offset))
        return values == [1, 2, 1], f"expected the reads to return writes [1, 2, 2], got {values}"


run_script(main)
