# RESTORE-17: the first migration after a restore waits

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** It stalled 6 s at a limit of 500. The attach epoch skips to its floor, and only a release of the epoch before that counted.
- **Fix:** The record keeps the epoch from which it skipped.
- **Test:** `RestoreSafety.FirstMigrationOfALimitedDiskDoesNotWait`.
- **Cost:** None known.
