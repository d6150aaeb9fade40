"""The README, the list of known issues and the reproductions name the same bugs."""

import re

from script_runner import DIRECTORY, REPOSITORY, list_open_bugs, read_cases


def test_readme_lists_every_known_issue_by_rank():
    section = (REPOSITORY / "README.md").read_text().partition("\n## Known issues\n")[2]
    listed_bugs = [
        (bug_id, rank)
        for rank, part in enumerate(section.split("\n**"))
        for bug_id in re.findall(r"^- ([A-Z]+-\d+): ", part, re.MULTILINE)
    ]
    assert listed_bugs == list(list_open_bugs().items())


def test_every_case_has_its_script():
    scripts = {command_line.split()[0] for _, command_line, _ in read_cases()}
    assert [script for script in scripts if not (DIRECTORY / script).is_file()] == []
