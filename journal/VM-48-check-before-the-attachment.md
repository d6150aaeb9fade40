# VM-48 and VM-50: the hook's check for another guest was in the wrong order

Found by an independent test of the fix of [VM-42](VM-42-unrecorded-guest.md) (model-labelled). Both need a running VM that the hook did not start.

| | VM-48 | VM-50 |
| --- | --- | --- |
| Symptom | A domain started on that VM's disk, if the agent had lost its state file and not yet reached a manager. | The domain was refused, but so was that VM's reconnection to a restarted agent, and its I/O hung. |
| Cause | The check preceded the request, and the agent loads a guest's record only with its attachment. | The hook linked the domain's PID file before the check, which locks out every other process. |
| Fix | The check is repeated after the reply, unless the export was usable before. | The link follows the check. |
| Test, in `test_second_guest.py` | `domain_starts_before_agent_has_attachments.py` | `refused_domain_locks_out_guest.py` |
| Cost | one more local request for each disk at a domain's start | none |
