"""Runs one script of this directory on a cluster of its own."""

import os
import subprocess
import tempfile
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
MODULE_DIRECTORIES = ("harness", "history", "guests")


class BrokenPromiseError(Exception):
    pass


def check_script(command_line):
    script, *arguments = command_line.split()
    # A socket path has at most 107 bytes, and some cases run a process as another user.
    with tempfile.TemporaryDirectory(prefix="c", dir="/dev/shm") as temporary_directory:
        os.chmod(temporary_directory, 0o755)
        log_path = Path(temporary_directory, "output")
        environment = os.environ | {
            "FLOWDISK_SOURCE": str(REPOSITORY),
            "FLOWDISK_RELEASED_PROGRAM": str(REPOSITORY / "build/release-0.2.1/flowdisk"),
            "FLOWDISK_6332A21": str(REPOSITORY / "build/release-0.1.0/flowdisk"),
            "FLOWDISK_D64D0FD": str(REPOSITORY / "build/release-d64d0fd/flowdisk"),
            "PATH": f"{REPOSITORY / 'build/release'}:{os.environ['PATH']}",
            "PYTHONPATH": ":".join(str(DIRECTORY / name) for name in MODULE_DIRECTORIES),
            "TMPDIR": temporary_directory,
        }
        with log_path.open("w") as log:
            status = subprocess.call(
                [DIRECTORY / script, *arguments], stdout=log, stderr=log, env=environment
            )
        output = log_path.read_text(errors="replace")
    # An uncaught exception also exits with 1.
    if status == 1 and "Traceback (most recent call last)" not in output:
        raise BrokenPromiseError(output)
    assert status == 0, output
