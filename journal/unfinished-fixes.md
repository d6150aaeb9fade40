# Unfinished fixes

These commits are merged without their changes. None has passed the test suite. `git diff 5ec7af3...COMMIT` shows each.

| Group | Commit |
| --- | --- |
| MOVE | cfe3342 |
| STALE | 55d1ad2 |
| REPAIR | 7cadd95 |
| VM | 06ae7de |
