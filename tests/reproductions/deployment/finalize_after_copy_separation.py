#!/usr/bin/python3
"""`upgrade finalize` succeeds, and a pool that is 42% full then refuses new data at once (U4, U8).

Three servers of a 6332a21 pool share a machine. The upgrade moves colocated copies to the fourth
until it is 84% full. `finalize` compares only the pool's total with the limit of 71%, which each
server then applies to itself.
--control fills the pool to 25%."""

import os
import shutil
import time

from deployed_cluster import NbdConnection, SetupError, log_message, run_script


def run_scenario(pool, is_control):
    for index, keys in enumerate(pool.sections["servers"].values()):
        keys["address"] = f"{pool.network}.{100 + index // 3}:{7400 + index}"
    pool.start_pool()
    socket_path = pool.create_attached_disk("data", size="1G")
    offsets = iter(range(0, 1 << 30, 1 << 18))

    def write_new_data(chunk_count):
        connection = NbdConnection(socket_path, 30)
        try:
            for _ in range(chunk_count):
                connection.execute_request(
                    connection.WRITE, next(offsets), 1 << 18, bytes([1]) * (1 << 18)
                )
            return "success"
        except OSError as error:
            return str(error)
        finally:
            connection.socket.close()

    def list_used_shares():
        return [
            round(entry["used_bytes"] / entry["capacity_bytes"], 2)
            for entry in pool.run_json("server", "list")
        ]

    write_new_data(
        int((0.25 if is_control else 0.41) * pool.run_json("status")["capacity_bytes"] / 2) >> 18
    )
    for pool.program in (os.environ["FLOWDISK_RELEASED_PROGRAM"], shutil.which("flowdisk")):
        for name in pool.list_names():
            pool.wait_until_ready()
            pool.restart_node(name)
            time.sleep(5)
    # Servers drop the copies of a rebuild after 30 s.
    time.sleep(45)
    if (outcome := write_new_data(4)) != "success":
        raise SetupError(f"a write before the finalization failed: {outcome}")
    log_message(f"the servers' used shares are {list_used_shares()}")
    result = pool.run_command("upgrade", "finalize", check=False)
    if result.returncode != 0:
        return (
            False,
            f"expected accepted writes or a refusal, got the refusal {result.stderr.strip()}",
        )
    outcomes = []
    for delay_seconds in (5, 40):
        time.sleep(delay_seconds)
        outcomes.append(write_new_data(2))
    return (
        outcomes != ["success"] * 2,
        (
            "expected a refusal of 'upgrade finalize' or accepted writes, got its success and"
            f" after 5 and 45 s {outcomes}, used shares {list_used_shares()}"
        ),
    )


run_script(
    run_scenario,
    servers=4,
    server_size="96M",
    program=os.environ["FLOWDISK_6332A21"],
    pool_settings={"group_count": 480},
)
