# RESTORE-60 and RESTORE-61: a second restore and a returned disk with a clone

Found by the test of the fix of [RESTORE-57](RESTORE-57-replayed-purge.md), on processes (model-labelled). Release 0.3.0 has both.

- **Symptom:** A disk has a clone, and its purge reaches a backup but no server. An older backup returns the disk, and the backup with the purge is restored afterwards.
  A snapshot that was taken and rolled back to in between was deleted (RESTORE-60). A disk that was not used in between was purged again (RESTORE-61).
- **Cause:** The backup's retired record took effect unless the servers showed a later attach epoch, and that test declined after a rollback.
- **Fix:** The restore of a backup from before another restore marks each retired record as unconfirmed. After the scans, such a disk stays retired only if the servers have released
  every layer that it had not sealed. Otherwise it is listed as `recovered-ID`, and `recover_layers` repeats a later rollback or purge as for any disk. That replaces the test of the servers' attach epochs.
- **Rejected, by reasoning:** Listing every retired disk in the restore itself. Each disk that was rolled back would get a second successor.
- **Cost:** Such a disk must be deleted again, as one without a clone already had to be. The same holds if one backup is restored twice, and no server has stored its purge in between. Release 0.3.0 ignores the new field.
- **Tests:** `UndoneCommand.PurgeOfAnOrigin*`, which fail without the fix, `RestoreIdentity.PurgeOfAnOriginThatTheServersHaveStoredOutlastsTwoRestores` and `second_restore_deletes_later_snapshot.py`.
