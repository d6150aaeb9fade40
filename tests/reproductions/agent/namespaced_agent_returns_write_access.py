#!/usr/bin/python3
"""An agent in a PID namespace lets a former writer overwrite a newer client's data (VM-59; D11).

A QEMU process writes over NBD and is paused. The agent and its socket holder end, as at the restart
of a container. A second process connects and writes, and then the first one reconnects and writes.
--control runs the agent in the clients' PID namespace. Linux 6.9 and later do not have the bug.
"""

import signal
import subprocess
import time

import psutil
from local_pool import LocalPool, QemuClient, SetupError, run_script, wait_until


def start_agent(pool: LocalPool, is_control: bool) -> subprocess.Popen:
    prefix = [] if is_control else ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child"]
    command = [*prefix, "flowdisk", "host", "--config", pool.directory / "nodes/host-0/node.toml"]
    agent = subprocess.Popen(command, stderr=subprocess.DEVNULL)
    pool.cleanup_actions.append(lambda: kill_agent(agent))
    time.sleep(2)
    wait_until(lambda: pool.get_status()["hosts_connected"] == 1, "the agent connects")
    return agent


def kill_agent(agent: subprocess.Popen) -> None:
    if agent.poll() is None:
        processes = [psutil.Process(agent.pid), *psutil.Process(agent.pid).children(recursive=True)]
        for process in processes:
            process.suspend()
        for process in reversed(processes):
            process.kill()
        agent.wait()
        time.sleep(1)


def write_sector(client: QemuClient, value: int) -> bool:
    return "wrote 512" in (client.execute_command(f"write -P {value} 0 512") or "")


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0) as pool:
        pool.control("stop", "host-0")
        agent = start_agent(pool, is_control)
        uri = pool.create_attached_disk("vm", "4M")
        older = QemuClient(pool, uri)
        if not write_sector(older, 1):
            raise SetupError("the first write failed")
        older.process.send_signal(signal.SIGSTOP)
        kill_agent(agent)
        start_agent(pool, is_control)
        newer = QemuClient(pool, uri)
        if not write_sector(newer, 2):
            raise SetupError("the newer client's write failed")
        older.process.send_signal(signal.SIGCONT)
        write_sector(older, 3)
        value = newer.read_byte(0)
        return value != 2, f"expected the newer client's value 2, got {value}"


run_script(main)
