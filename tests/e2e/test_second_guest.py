"""A domain starts during an agent's restart, on the disk of a VM that the hook did not start."""

import pytest
from script_runner import check_script


@pytest.mark.parametrize(
    "script",
    [
        "guests/domain_starts_before_agent_has_attachments.py",
        "guests/refused_domain_locks_out_guest.py",
    ],
)
def test_running_guest_keeps_its_disk(script):
    check_script(script)
