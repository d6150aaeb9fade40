# Seeds for metadata restores

No earlier seed resized a disk, and `check_outdated_restore` restored one backup, after detaching all readers and waiting 3 s. So no seed met RESTORE-42 to RESTORE-46.

Seeds from 9,000,000,000 on compare the catalog with a model of each id's size and contents, through 70 operations and about 8 restores of any earlier backup. They are a run of their own, because the
other seeds' checker has disks of one size and one name. That also leaves those seeds' schedules alone. They inject no network or device fault, apart from restarts, blank servers and paused hosts.

Seeds 9,000,000,000 to 9,000,001,499 passed. They had found one more bug, a [revoked reader](RESTORE-43-reader-under-a-reused-name.md) that stayed. With one fix removed, this many of the first 110 failed:

| Removed | Failed seeds |
| --- | --- |
| the size in a freeze | 93 |
| the recovery of a disk's size | 57 |
| the revocation of a new clone | 95 |
| the label of a disk without a session | 93 |
| the choice of a free name | 34 |
| the end of a reader with its name | 23; 0 before the model checked the readers' names |
| `send_bulk` for a scan | 0; a directed test has the 4 MiB |

The model accepts what operations.md describes: a deleted disk or snapshot may be listed again, a disk without data, origin or snapshot may vanish, and some attachments need `--force`.
A purged disk that returns stays in use. That made 2 of 800 further seeds meet [RESTORE-57](RESTORE-57-replayed-purge.md).
It waits for the servers' poll after a change that only a revocation publishes, because such a change is lost if etcd is lost within that second.
