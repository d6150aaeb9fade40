#!/usr/bin/python3
"""An export that fails with its agent leaves the snapshot attached (SNAP-5; N4, O4).

The agent and its socket holder end during `snapshot export`, and the agent starts again. The
command must fail with one line, and the snapshot must be deletable 25 s later.
--control interrupts the export with SIGINT instead.
"""

import os
import signal
import subprocess
import time

import psutil
from local_pool import MIB, LocalPool, connect_nbd, run_script, wait_until

# Longer than the 20 s for which a restarted agent expects its clients back.
DELETION_DELAY_SECONDS = 25


def main(is_control: bool) -> tuple[bool, str]:
    with LocalPool(server_iops=0) as pool:
        handle = connect_nbd(pool.create_attached_disk("vm", "16M"))
        handle.pwrite(os.urandom(16 * MIB), 0)
        pool.run("snapshot", "create", "vm@night")
        export = subprocess.Popen(
            ["flowdisk", "--config", pool.directory / "client.toml", "snapshot", "export"]
            + ["vm@night", pool.root / "night.qcow2", "--host", "host-0", "--limit", "100"],
            stderr=subprocess.PIPE,
            text=True,
        )
        pool.cleanup_actions += [export.wait, export.kill]
        wait_until(lambda: pool.get_json("snapshot", "list")[0]["hosts"], "the export runs")
        time.sleep(3)
        if is_control:
            export.send_signal(signal.SIGINT)
        else:
            agent = psutil.Process(pool.get_process_ids()["host-0"])
            agent.suspend()
            agent.children()[0].kill()
            pool.control("kill", "host-0")
            pool.control("start", "host-0")
        error_lines = export.communicate(timeout=60)[1].splitlines()
        print(*error_lines, sep="\n")
        time.sleep(DELETION_DELAY_SECONDS)
        deletion = pool.run("snapshot", "delete", "vm@night", check=False)
        return len(error_lines) != 1 or deletion.returncode != 0, (
            f"expected 1 error line and a deletion, got {len(error_lines)} lines and"
            f" status {deletion.returncode} {deletion.stderr.strip()}"
        )


run_script(main)
