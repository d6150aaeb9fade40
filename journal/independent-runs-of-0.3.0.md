# Independent runs against the features of 0.3.0

A model-labelled test of the unchanged programs as separate processes, from the manual and the [promises](../docs/promises.md). The simulator's seeds share their
authors' assumptions, and the history recorder knew nothing of leaves, replay logs, upgrades or snapshots. All runs shared 24 cores at a load average of 30 to 80, so none
says anything about latency or reservations.

## Method

| Addition | Why this way |
| --- | --- |
| Faults around leaves: a second failure, a crash of the rest, an old image or a blank device, and images of a few seconds | Each destroys at most one copy of a sector, so any lost write is a violation. |
| A crash of all servers, after which one lacks its last writes and another starts late | etcd is down meanwhile, so only the replay logs know of those writes. The servers' logs confirmed that rolled-back stores had served. |
| A snapshot is one read of the whole disk during its command, which starts no earlier than the last write that it has | The existing register check then finds a missing write, a future one, and a later write without an earlier one. Snapshots are created during migrations and forced attachments too. |
| A sequential model for metadata restores | A restore renames snapshots, which the recorder cannot follow. The model follows their ids. |
| fio beside the recorder | The storage threads start only on a busy loop. They ran for 7 s of CPU time in two runs, so their coverage is thin. |

## Results

52 runs of the recorder, of 50 to 340 s, on seven commits from 8842f2b9 to aabd33b9: 2,466 faults, 2.5 million reads, 1.6 million writes and 9,480 writes in doubt, 31% of the requests over vhost-user.
They had 587 snapshots, and compared 95 clones, 69 exports and 34 rollbacks. **No run lost a write or returned stale data.**

| Profile | Seeds |
| --- | --- |
| `restarts`, `hosts`, `runs` (agent restarts) | 44011, 44012, 44042, 44043, 44051, 44052, 44056, 44061 to 44066; 5103 twice |
| `restore`, `shared` | 901 and 904, twice each |
| `leaves`, `power_leaves`, `images`, `slow` | 44001, 44002, 44013, 44024, 44025, 44044, 44071, 44072 |
| `replays` | 44003, 44014, 44026, 44055 |
| `damage`, two of them with fio and one with damaged index runs | 44015, 44031, 44073, 44092 |
| `snapshots` | 44021 to 44023, 44027, 44028, 44032, 44041, 44054, 44057, 44081 to 44083 |
| `full` | 44053, 44075 |
| `upgrade`: from 0.2.1, back, up again and finalized | 44004, 44074, 44091; the last then took snapshots of the release's data |

| Script | Result |
| --- | --- |
| `check_snapshot_model.py`, seeds 1 to 10, with 64 restores | Every disk, snapshot and bitmap equals the model. |
| `check_snapshot_instant.py`, seeds 1 to 3 | 784 commands share an instant. |
| `check_write_access.py`, seeds 1 to 3 | Every write has the expected result, 52 of them `EPERM`. |

## What the runs reported

| Report | Cause | Outcome |
| --- | --- | --- |
| **A stale read** in `idle_host_saves_earlier_write_late.py`: 3 of 3, and 0 of 3 in its control | STALE-24, which a [review](review-of-the-fault-model.md) had predicted. The first control failed too, because it idled for a second: the host pings the newest write's servers only twice. During an outage of etcd, that write is thus affected as well (3 of 3). From a delay of 2 s on, no read was stale. | open |
| Space that is not freed | The catch-up cursors, which the checker lacked. After a drain, those of empty groups stayed for good (SPACE-38). | fixed in 710e3c78 |
| A write overtook a read of a reconnection, at 44011 and 44013 | The manual allowed that, against the arrival order. | changed in 7bfc53da |
| A stall of 13.3 s at 44043 | A migrating disk with a limit, one of whose agents was killed three times: MOVE-23, so far shown only in the simulator. | open |
| 428 overwrites got `ENOSPC` at 44075 | A full pool with snapshots: SNAP-3. | open |
| 11,192 writes got `EPERM` after ambiguous reconnections | A disk's clients share one process: VM-60. The checker accepts these. | open |
| A server exited at 44073 | Two damaged pages in one parity column. It salvaged its index at the next start. | as documented |
| Snapshots were missing after a restore, at the model's seed 1 | The disk was rolled back repeatedly after the backup, so they belonged to orphans, and came back with `orphan recover`. | reported for the manual |

Four runs had errors of the recorder. At 44022 and 44023 its client could not read `qemu-nbd`, and at 44053 a migration waited for a vhost-user guest in a full pool.
At 44032 a drained server returned between two listings. The [review](review-of-checks-in-0.3.0.md) has the changes to the checker.

## Not tested

Hedged reads, which are not in this release. Real guests, real devices and separate machines. Pools of over 12 servers, and an index of format 2 that exceeds its cache.
VM-59, which needs a kernel before 6.9. The record was checked against A20's data only, and not against its bounds on stalls and copied bytes.
