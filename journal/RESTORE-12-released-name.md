# RESTORE-12: a name attaches the disk that had it at the backup

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** The guard of RESTORE-3 needed an orphan, and a mark that any later revocation erased.
- **Fix:** A disk counts its deletions, and every revocation carries the count. A higher count on the servers than in the restored record refuses an unforced attachment.
- **Test:** `RestoreSafety.NameThatWasReleasedAfterTheBackupNeedsForce`.
- **Cost:** A disk that was deleted and recovered after the backup, and is detached, needs `--force` once.
