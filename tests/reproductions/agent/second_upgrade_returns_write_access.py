#!/usr/bin/python3
"""The upgrade after a rollback to 0.2.1 returns the write access to a former writer (D11, B2).

Two QEMU processes are connected over NBD to the current agent, and only the older one has written.
After a rollback to 0.2.1 the newer one writes too, so the older one gets EPERM. Then the agent is
upgraded again. --control starts the newer process only after the rollback.
"""

import os
import time

from local_pool import LocalPool, QemuClient, SetupError, run_script


def write_pattern(client, pattern):
    """Returns true if the write was acknowledged."""
    return "wrote 4096/4096" in (client.execute_command(f"write -P {pattern} 0 4k") or "")


def restart_agent(pool, program):
    pool.control("stop", "host-0")
    pool.program = program
    pool.control("start", "host-0")
    time.sleep(2)


def main(is_control):
    released_program = os.environ["FLOWDISK_RELEASED_PROGRAM"]
    with LocalPool(program=released_program) as pool:
        uri = pool.create_attached_disk("vm", "4M")
        restart_agent(pool, "flowdisk")
        former_writer = QemuClient(pool, uri)
        if not write_pattern(former_writer, 1):
            raise SetupError("the first write failed")
        writer = None if is_control else QemuClient(pool, uri)
        time.sleep(2)
        restart_agent(pool, released_program)
        if not write_pattern(former_writer, 1):
            raise SetupError("the first process cannot write after the rollback")
        writer = writer or QemuClient(pool, uri)
        if not write_pattern(writer, 2):
            raise SetupError("the second process cannot write")
        if write_pattern(former_writer, 3):
            raise SetupError("the first process has kept its write access")
        time.sleep(2)
        restart_agent(pool, "flowdisk")
        result = write_pattern(former_writer, 4), writer.read_byte(0), write_pattern(writer, 5)
        return result != (False, 2, True), (
            "expected (former writer writes, pattern read, current writer writes) (False, 2, True),"
            f" got {result}"
        )


run_script(main)
