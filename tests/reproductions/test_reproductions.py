"""Runs the scripts of cases.tsv, each on a cluster of its own. Needs root.

A script exits with 0 if the promise holds, with 1 if its bug shows, and with 2 if its set-up fails.
The cases of a bug in docs/known-issues.md are expected to fail. A third column says
"always" if the trigger is certain, and "never" for a part of that bug that is fixed."""

import re

import pytest
from script_runner import DIRECTORY, REPOSITORY, BrokenPromiseError, check_script

KNOWN_ISSUES = (REPOSITORY / "docs/known-issues.md").read_text()
OPEN_BUG_IDS = set(re.findall(r"^\| ([A-Z]+-\d+) \|", KNOWN_ISSUES, re.MULTILINE))


def list_cases():
    for line in (DIRECTORY / "cases.tsv").read_text().splitlines():
        bug_id, command_line, *frequency = line.split("\t")
        mark = pytest.mark.xfail(
            bug_id in OPEN_BUG_IDS and frequency != ["never"],
            reason=bug_id,
            raises=BrokenPromiseError,
            strict=frequency == ["always"],
        )
        yield pytest.param(command_line, id=f"{bug_id} {command_line}", marks=mark)


@pytest.mark.parametrize("command_line", list_cases())
def test_promise_holds(command_line):
    check_script(command_line)
