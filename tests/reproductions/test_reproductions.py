"""Runs the scripts of cases.tsv, each on a cluster of its own. Needs root.

A script exits with 0 if the promise holds, with 1 if its bug shows, and with 2 if its set-up fails.
The cases of a bug under "Known issues" in the README are expected to fail."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
README_TEXT = (REPOSITORY / "README.md").read_text()
OPEN_BUG_IDS = set(re.findall(r"^\| ([A-Z]+-\d+) \|", README_TEXT, re.MULTILINE))


class BrokenPromiseError(Exception):
    pass


def list_cases():
    for line in (DIRECTORY / "cases.tsv").read_text().splitlines():
        bug_id, command_line = line.split("\t")
        mark = pytest.mark.xfail(bug_id in OPEN_BUG_IDS, reason=bug_id, raises=BrokenPromiseError)
        yield pytest.param(command_line, id=f"{bug_id} {command_line}", marks=mark)


@pytest.mark.parametrize("command_line", list_cases())
def test_promise_holds(command_line):
    script, *arguments = command_line.split()
    # A socket path has at most 107 bytes, and some cases run a process as another user.
    with tempfile.TemporaryDirectory(prefix="c", dir="/dev/shm") as temporary_directory:
        os.chmod(temporary_directory, 0o755)
        log_path = Path(temporary_directory, "output")
        environment = os.environ | {
            "FLOWDISK_SOURCE": str(REPOSITORY),
            "FLOWDISK_6332A21": str(REPOSITORY / "build/release-0.1.0/flowdisk"),
            "FLOWDISK_D64D0FD": str(REPOSITORY / "build/release-d64d0fd/flowdisk"),
            "PATH": f"{REPOSITORY / 'build/release'}:{os.environ['PATH']}",
            "PYTHONPATH": str(DIRECTORY / "harness"),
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
