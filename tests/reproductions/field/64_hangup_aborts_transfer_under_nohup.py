#!/usr/bin/python3
"""An operator starts a restore and a backup with `nohup`, and the terminal closes: the shell sends
SIGHUP to each job's process group. Both must finish with correct contents.

With --control, no signal is sent.
"""

import contextlib
import os
import signal
import time

from field_steps import MIB, import_image, list_disk_names, log_message, read_detached_disk
from field_steps import run_program, start_command
from local_pool import LocalPool, run_script, wait_until

IMAGE_BYTES = 48 * MIB


def run_under_nohup(pool, is_control, *arguments):
    """Returns the exit status and the output. The bandwidth makes the transfer take 8 s."""
    options = ["--host", "host-0", "--bandwidth", "6M"]
    process = start_command(pool, *arguments, *options, prefix=["nohup"], start_new_session=True)
    wait_until(lambda: pool.get_json("flow", "list"), "the transfer has a flow")
    time.sleep(1.5)
    if not is_control:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGHUP)
    output = process.communicate(timeout=90)[0].strip()
    log_message(f"{arguments[1]}: status {process.returncode}: {output}")
    wait_until(lambda: not pool.get_json("flow", "list"), "the flow ends")
    return process.returncode, output


def main(is_control):
    with LocalPool(server_size="512M", server_iops=0) as pool:
        image_path, export_path = pool.root / "image.raw", pool.root / "backup.qcow2"
        image_path.write_bytes(os.urandom(IMAGE_BYTES))
        failures = []
        result = run_under_nohup(
            pool, is_control, "disk", "import", "restored", image_path, "--format", "raw"
        )
        if "restored" not in list_disk_names(pool):
            failures.append(f"the import gave {result} and no disk")
        elif read_detached_disk(pool, "restored") != image_path.read_bytes():
            failures.append("the imported disk differs")
        import_image(pool, "data", image_path, "--format", "raw")
        pool.run("snapshot", "create", "data@1")
        wait_until(lambda: not pool.get_json("flow", "list"), "no flow remains")
        result = run_under_nohup(pool, is_control, "snapshot", "export", "data@1", export_path)
        if not export_path.exists():
            failures.append(f"the export gave {result} and no file")
        elif run_program(
            "qemu-img", "compare", "-F", "raw", export_path, image_path, check=False
        ).returncode:
            failures.append("the export differs")
        return bool(failures), f"expected two complete transfers, got {failures or 'both'}"


run_script(main)
