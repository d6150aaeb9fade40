#!/usr/bin/python3
"""After a pause of the VM, a read returns the data of a later write of its queue (C8).

The devices are slow, so a large read is incomplete 2 s after the stop, and returns to its ring.
When the VM continues, its repetition waits for the original outside the write order, and the write
that follows it in the ring passes it. All servers answer throughout.

--control leaves the pause out.
"""

import struct
import time

from local_pool import BLOCK_BYTES, MIB, LocalPool, connect_nbd, run_script, wait_until
from vhost_front_end import DATA_OFFSET, SET_VRING_BASE, SET_VRING_KICK, FrontEnd

GET_VRING_BASE = 11
READ_BYTES = 6 * MIB


def pause_and_continue(guest):
    guest.send_message(GET_VRING_BASE, struct.pack("<II", 0, 0))
    guest.send_message(SET_VRING_BASE, guest.socket.recv(64)[12:])
    guest.send_message(SET_VRING_KICK, struct.pack("<Q", 0), [guest.kick])


def run_test(is_control):
    with LocalPool(server_iops=60) as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "64M"))
        handle.pwrite(b"o" * READ_BYTES, 0)
        handle.shutdown()
        guest = FrontEnd(pool.attach_disk("vm", "host-0", "--protocol=vhost-user"))
        guest.start_queue()
        write_address = DATA_OFFSET + READ_BYTES
        guest.memory[write_address : write_address + BLOCK_BYTES] = b"n" * BLOCK_BYTES
        guest.add_request(0, READ_BYTES, DATA_OFFSET)
        guest.add_request(0, BLOCK_BYTES, write_address, is_write=True)
        guest.submit_requests()
        time.sleep(0.1)
        if not is_control:
            pause_and_continue(guest)
            print(f"completions at the end of the pause: {guest.get_completion_count()}")
        wait_until(lambda: guest.get_completion_count() == 2, "both requests complete")
        value = chr(guest.memory[DATA_OFFSET])
    return value != "o", f"expected the read to return the old value 'o', got {value!r}"


run_script(run_test)
