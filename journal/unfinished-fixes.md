# Unfinished fixes

These commits are merged without their changes. None has passed the test suite. `git diff 5ec7af3...COMMIT` shows each.

| Group | Commit |
| --- | --- |
| MOVE | cfe3342 |
| STALE | 5f2be5b |
| REPAIR | b86064e |
| VM | 06ae7de |

- STALE: `ARefusedImageCommitsNothing` fails, because `revocation_table.cc` drops a disk before the join. Both `UndetectedRollback` cases
  fail, because status and events are not connected. `test_upgrade.py` probably fails on the count of colocated groups.
- REPAIR: `RetainedVersion.IsNotUsedForATornWriteWhosePartnerIsAbandoned` fails. A rewrite 20 s after `abandon` timed out, which may be a
  stall that the fix of REPAIR-5 causes.
