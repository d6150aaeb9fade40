#!/usr/bin/python3
"""A restart revokes the write access of an NBD client of a disk without a writer (D11).

QEMU is connected over NBD, and has only read. A vhost-user client of another process closes its
connection and keeps running, as QEMU does after an unplug, and the agent is killed 50 ms later.
--verb stop sends SIGTERM instead. --control waits 2 s before the signal. --program PATH runs
another release. --second-restart restarts the agent once more before the write.
"""

import os
import signal
import sys
import time

from local_pool import LocalPool, QemuClient, SetupError, get_option, run_script, wait_until
from transports import VhostTransport


def connect_vhost_user(path):
    transport = VhostTransport(16, 4096, 1)
    transport.open_socket(path)
    wait_until(lambda: transport.process_events() or transport.is_ready, "the device starts")
    return transport


def main(is_control):
    verb = get_option("--verb", "kill")
    with LocalPool(program=get_option("--program", "flowdisk")) as pool:
        uri = pool.create_attached_disk("vm", "4M")
        writer = QemuClient(pool, uri)
        reader = connect_vhost_user(pool.get_json("disk", "show", "vm")["vhost_user_socket"])
        if writer.read_byte(0) != 0:
            raise SetupError("the first read failed")
        agent_id = pool.get_process_ids()["host-0"]
        time.sleep(2)
        reader.close()
        time.sleep(2 if is_control else 0.05)
        os.kill(agent_id, signal.SIGKILL if verb == "kill" else signal.SIGTERM)
        pool.control(verb, "host-0", check=False)
        pool.control("start", "host-0")
        time.sleep(2)
        if "--second-restart" in sys.argv:
            # The agent's periodic check of the sockets recreates the guest's link.
            time.sleep(12)
            pool.control("stop", "host-0")
            pool.control("start", "host-0")
            time.sleep(2)
        output = (writer.execute_command("write -P 2 0 4k") or "timeout").splitlines()[0]
        return "wrote 4096/4096" not in output, f"expected an acknowledged write, got: {output}"


run_script(main)
