"""Lists the cases of cases.tsv, and runs each script on a cluster of its own.

A script exits with 0 if the promise holds, with 1 if its bug shows, and with 2 if its set-up fails.
The cases of a bug in docs/known-issues.md are expected to fail. Further columns are tags: "always"
if the trigger is certain, "never" for a part of that bug that is fixed, and "ci" for a case that
the e2e stage runs too, which must not depend on idle cores."""

import os
import re
import subprocess
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]
MODULE_DIRECTORIES = ("harness", "history", "guests")


class BrokenPromiseError(Exception):
    pass


def list_open_bugs():
    """Returns the rank of each bug in docs/known-issues.md, by its ID."""
    text = (REPOSITORY / "docs/known-issues.md").read_text()
    rows = re.findall(r"^\| ([A-Z]+-\d+) \| (\d) \|", text, re.MULTILINE)
    return {bug_id: int(rank) for bug_id, rank in rows}


def read_cases():
    """Returns each case's bug ID, command line and tags."""
    rows = (line.split("\t") for line in (DIRECTORY / "cases.tsv").read_text().splitlines())
    return [(bug_id, command_line, set(tags)) for bug_id, command_line, *tags in rows]


def list_case_parameters(*required_tags):
    open_bugs = list_open_bugs()
    for bug_id, command_line, tags in read_cases():
        mark = pytest.mark.xfail(
            bug_id in open_bugs and "never" not in tags,
            reason=bug_id,
            raises=BrokenPromiseError,
            strict="always" in tags,
        )
        if tags.issuperset(required_tags):
            yield pytest.param(command_line, id=f"{bug_id} {command_line}", marks=mark)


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
            "FLOWDISK_278259CF": str(REPOSITORY / "build/release-0.3.0/flowdisk"),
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
