# RESTORE-64: A second restore deleted the snapshots of a returned disk (partly fixed)

- **Found by:** the test of the fix of [RESTORE-60](RESTORE-60-snapshot-of-a-returned-disk.md), on processes (model-labelled). Release 0.3.0 loses the disk too.
- **Symptom:** The purge of a disk with a clone reaches a backup but no server, and an older backup returns the disk. A restore of the later backup listed it as `recovered-ID` without its earlier snapshots.
- **Cause:** The purge had deleted their records, and the recovery re-created only the layers that were sealed after the backup.
- **Fix:** A revived disk keeps `is_retirement_unconfirmed` until its layers are recovered. It then gets a snapshot for every sealed layer that the servers have not released and that has no record.
- **Cost:** The snapshots are named `recovered-ID`. One that was deleted before the purge returns too if a clone still uses its layer.
- **Tests:** `UndoneCommand.PurgeOfAnOriginLeavesItsEarlierSnapshots`, which fails without the fix, and `second_restore_deletes_returned_snapshot.py`.
  `PurgeOfAnOriginLeavesASnapshotFromBeforeALaterRollback` expected the loss of the earlier snapshot, and now requires it and its contents.

## What remains

By reading, the snapshots are still lost if they belong to a retired record that is not revived: those from before an earlier rollback of the disk, and all of them if the disk
was rolled back to one of them between the two restores. The servers have then released the record's unsealed layers, as they do after a purge. No fix was tried.
