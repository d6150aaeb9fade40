# Unfinished fixes

These commits are merged without their changes. None has passed the test suite. `git diff 5ec7af3...COMMIT` shows each.

| Group | Commit |
| --- | --- |
| STALE | 5f2be5b |
| REPAIR | b86064e |
| VM | 1edd2a7 |

- STALE: `ARefusedImageCommitsNothing` fails, because `revocation_table.cc` drops a disk before the join. Both `UndetectedRollback` cases
  fail, because status and events are not connected. `test_upgrade.py` probably fails on the count of colocated groups.
- REPAIR: `RetainedVersion.IsNotUsedForATornWriteWhosePartnerIsAbandoned` fails. A rewrite 20 s after `abandon` timed out, which may be a
  stall that the fix of REPAIR-5 causes.
- VM: the fix of VM-3 fails `UnmetReport.DisksAtTheirOwnLimitsAreNotUnmet` and `UnwritableState.SourceOfAMigrationRestartsWithItsOldOwnership`.
  For VM-7, QEMU 7.2's `vhost_user_async_close` removes the handlers for good while the device is stopped, so the socket must outlive the agent.
