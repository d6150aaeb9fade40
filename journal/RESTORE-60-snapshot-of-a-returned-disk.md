# RESTORE-60 and RESTORE-61 (open): a second restore and a returned disk with a clone

Found by the test of the fix of RESTORE-57, on processes: `second_restore_deletes_later_snapshot.py` (model-labelled). Release 0.3.0 has both. No fix has been tried.

A disk has a clone, and its purge reaches a backup but no server. An older backup returns the disk, and the backup with the purge is restored afterwards.

| Bug | Between the restores | Result | Runs that fail |
| --- | --- | --- | --- |
| RESTORE-60 | A snapshot, and a rollback to it | The disk keeps its data, and the snapshot is deleted. | 3 of 3; 0 of 2 controls |
| RESTORE-61 | Nothing | The disk is purged again, and is no orphan. | 2 of 2; 0 of 1 control |

The cause of RESTORE-60, by reading: the rollback has released the top layer, so `revive_used_disk` declines. `recover_layers` lists the snapshot in a lineage without a disk, and `LayerCollector::plan_disk` deletes it.

A lead, by reading: before the servers' scans end, the hook of the backup's host may record a domain UUID of its own (`record_domain`), and attach with it later.
