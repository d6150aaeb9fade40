"""Runs the scripts of tests/reproductions/cases.tsv that have the tag "ci"."""

import pytest
from script_runner import check_script, list_case_parameters


@pytest.mark.parametrize("command_line", list_case_parameters("ci"))
def test_promise_holds(command_line):
    check_script(command_line)
