#!/usr/bin/python3
"""Several QEMU processes write to one disk over NBD while their agent restarts at random (D11, B2).

A write must succeed exactly if no client that connected later has written, and every read must
return the last successful write. Options: --seed N, --steps N. --control restarts no agent.
"""

import contextlib
import random
import shutil
import time
import tomllib

import psutil
from local_pool import LocalPool, QemuClient, get_option, reconnect_nbd, run_script

MAX_CLIENT_COUNT = 4


def restart_agent(pool: LocalPool, uri: str, rng: random.Random) -> str:
    """Destroys at most one of the two records of the write access. Returns a description."""
    verb, kills_holder = rng.choice(["kill", "kill", "stop"]), rng.random() < 0.7
    loss = rng.choice([None, None, "state", "socket directory"])
    if loss:
        time.sleep(1)  # The state file follows within 0.5 s.
    holders = psutil.Process(pool.get_process_ids()["host-0"]).children()
    pool.control("wipe" if loss == "state" else verb, "host-0")
    for holder in holders if kills_holder else []:
        with contextlib.suppress(psutil.NoSuchProcess):
            holder.kill()
    if loss == "socket directory":
        config = tomllib.loads((pool.directory / "cluster.toml").read_text())
        shutil.rmtree(config["socket_directory"].format(name="host-0"))
    pool.control("start", "host-0")
    reconnect_nbd(uri).shutdown()
    return f"{verb} the agent, {kills_holder=}, {loss=}"


def main(is_control: bool) -> tuple[bool, str]:
    rng = random.Random(get_option("--seed", 1))
    with LocalPool(server_iops=0) as pool:
        uri = pool.create_attached_disk("vm", "4M")
        clients: dict[int, QemuClient] = {}  # by the step of their start
        newest_writer, expected_byte, refusal_count, steps = -1, 0, 0, []
        for step in range(get_option("--steps", 100)):
            action = rng.choice(["start", "end", "restart", "restart", "write", "write", "write"])
            if not clients or action == "start" and len(clients) < MAX_CLIENT_COUNT:
                clients[step] = QemuClient(pool, uri)
                steps.append(f"start client {step}")
                continue
            rank, client = rng.choice(list(clients.items()))
            if action == "end":
                clients.pop(rank).process.kill()
                steps.append(f"kill client {rank}")
            elif action == "restart" and not is_control:
                steps.append(restart_agent(pool, uri, rng))
            else:
                value = 1 + step % 255
                output = client.execute_command(f"write -P {value} 0 512")
                steps.append(f"client {rank} writes {value}: {output!r}")
                may_write = rank >= newest_writer
                if may_write:
                    newest_writer, expected_byte = rank, value
                refusal_count += not may_write
                expected = "wrote 512" if may_write else "not permitted"
                if expected not in (output or ""):
                    return True, "\n".join([*steps, f"expected '{expected}'"])
                if (byte := client.read_byte(0)) != expected_byte:
                    return True, "\n".join([*steps, f"expected {expected_byte}, read {byte}"])
        return False, f"all writes had the expected result, {refusal_count} of them EPERM"


run_script(main)
