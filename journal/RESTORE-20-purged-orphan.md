# RESTORE-20: a purged disk returns as an orphan

Found by an independent test of the restore's fixes (model-labelled).

- **Symptom and cause:** A server that was down during the purge reported its data, and the others refused every session.
- **Fix:** The manager asks all servers about each orphan, and repeats a purge that one of them knows.
- **Test:** `RestoreAfterPurge.DiskThatWasPurgedWhileAServerWasDownIsNoOrphan`.
- **Cost:** A leader that finds orphans scans twice.
