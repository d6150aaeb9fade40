# Porting the control plane of snapshots

## Problem

Commit b3f019b, [the archive](archived-tree.md), had working snapshots, and [its design](snapshot-catalog.md) was sound. Since its base, main has gained the replay log, deferred
repairs, NBD connections that outlive their agent, migration epochs, and the guards of a metadata restore. A three-way merge compiles without
any of these meeting a snapshot, so each feature was added by hand to main's files. This entry lists the places where the two disagreed. Options that are not in bold
were rejected on paper.

## A reader has no replay log

Two servers acknowledge a write, and the snapshot is sealed. Both lose power before their positions reach etcd, and one starts from an older image. The
owner would replay the write and hold its own reads. A backup on another host knows nothing of it, and reads older data: the snapshot has changed.

| Option | Why not |
| --- | --- |
| Pass the log to every reader and clone | Each needs it for as long as the snapshot exists, and the owner may be gone. |
| The host waits until its log has no write of the disk | Positions are recorded every 250 ms, and the goal is 100 ms. An idle host does not hear of the record. |
| **A server answers the seal's second round once its position is in etcd** | One more etcd commit for each server. |

A waiting seal shortens the interval between records to a tenth, which bounds the load of 12,000 snapshots. The first draft held the connection's request permit during
that wait. Many seals during an outage of etcd would then have stopped the host's I/O, so the wait holds none.

If the rollback precedes the seal, the seal waits for the replay, and repeats its second round if a replay ends during it. A detached disk's log is with the
manager, which sends it to the server that seals.

## A sector that no server can read

The archive's seal waited for the in-doubt repair. Main defers the sectors that this repair cannot read, and only the owner's reads wait for them. Their copies
may differ, and become readable again.

| Option | Why not |
| --- | --- |
| Freeze, and let the seal wait | The guest's overwrite then goes to the next layer, and the frozen one stays in doubt for good. |
| **Refuse to freeze while a sector is deferred** | One such sector stops the disk's backups until it is written. The error says so. |

Since no snapshot can then lie between a sector in doubt and the top layer, a write to any higher layer ends its repair. A session that raises its
counter now fails the seal instead of resuming it, so the sealer needs no knowledge of repairs at all.

## Resends

No code was needed. A write that the client or the socket holder repeats goes to the new layer, and the snapshot has the first application or not, like a disk after a power
loss. The archive's hold of writes was unused: all disks of a request freeze in one task. A block status with two contexts did need a change, because the inflight
log records whole replies: the first chunk now waits for the second.

## Restores and the libvirt hook

| Conflict | Resolution |
| --- | --- |
| A sealer's attach epoch ends the restored ownership, and with it every guard. | A snapshot and a rollback pass the check of an unforced attachment. |
| The servers report a sealer as the disk's owner, and the manager waits for a host of that name. | The snapshot's commit revokes the epoch. After an interrupted attempt, a server's name counts as no owner. If all servers have restarted, they know no name, and the disk needs `--force`. |
| A rollback gives the name to another id. | The retired disk raises its deletion count, as a deleted one does. |
| Marking each restored record makes the manager rewrite them all. | Only a pool whose map has `snapshots_enabled` is marked. That is why the setting is in the map, and final. |
| A migration's standby host has no token, so a restore would trust the ancestors that it reports. | The signed migration record has the view. |
| A hook may attach any disk that was never attached, because it is blank. A clone is not. | The hook is refused. |
| The reconciler renames a disk to the name that its host reports. A reader's record is `DISK@NAME@HOST`, and its export `DISK@NAME`. | It skips readers. This one was not foreseen: a directed test and the seeds both found it. |

A snapshot during a live migration is refused. The release of a layer is not, so its revocation repeats the previous minimum, which the record now stores.

## What a reader leaves behind

The archive revoked each reader, and removed that when the snapshot's layer was released. Main's servers store every revocation, and a golden image that is read
each night is never released.

| Option | Why not |
| --- | --- |
| Never revoke a reader | A silent host would keep its share of an aggregated limit after a forced detachment. |
| **Revoke only the reader of a host that does not answer** | A compromised host can read the snapshot again until its deletion. It was given those bytes before. |

## The purger

A full pool purges deleted disks by their bytes on the fullest server. An origin of clones frees nothing, yet counted as freed for the rest of the shortage, so no other disk was
purged. A disk that was rolled back seemed empty, because its data has an earlier id. The purger now counts a lineage, and nothing while it has a clone.

## Used bytes

Main's `DiskUsageRequest` includes metadata and the copies of a rebuild, and a server holds only one such request. The archive surveyed all disks periodically, for
reserved space. `disk show` instead asks one full copy of each group for its counters. It is a request of its own, so that the hooks' `GET` of a disk never waits for a server.

## Events

A night of 12,000 backups adds 48,000 events, and the log of changes holds 30,000. They are now a subject of their own, which displaces itself first.

## What the tests find

Each rule was removed by an uncommitted patch, in batches of rules with separate tests. Some of the tests were written after their rule.

| Removed | Failing test in `tests/simulation/snapshot_*_test.cc` |
| --- | --- |
| the seal waits for the position | `RollbackAfterTheSealIsDetectedWithoutTheOwner` |
| the seal waits for replays; the sealer gets the released writes | `SealAfterTheRollbackWaitsForTheReplay` |
| no freeze with a deferred sector | `FailsUntilTheSectorsAreReadable` |
| the restore's guard of a rollback; of a snapshot | `AnOwnerThatHasNotReportedPreventsARollbackAndASnapshot` |
| a retired disk raises its deletion count | `LaterRollbackPreventsAnAttachmentBeforeTheScans` |
| a server is no owner | `InterruptedSnapshotOfADetachedDiskIsNoAttachment` |
| no snapshot in a migration; a release keeps the minimum | `IsRefusedAndADeletionFencesNeitherHost`. It missed the second at first, and now reads the revocation. |
| a clone is not blank | `HookCannotAttachAClone` |
| no revocation of a reader; one for a silent host | `NightlyBackupsLeaveNoRecord`; `ReaderOfASilentHostIsRevokedUntilTheSnapshotEnds` |
| the purger skips origins; counts a lineage | the two tests of `PurgerWithSnapshots` |
| the events' subject | `DisplaceNoOtherChange` |

No directed test covers the repeated second round, the tombstone over a sector that is deferred in a lower layer, or a forged view of a standby host.

## Times

[The manual](../docs/snapshots.md#speed) has one run of the benchmark. The wait for etcd did not show in it: a snapshot of a busy disk took 28 ms, and 22 to 37 ms in the archive's four runs. 12,000
snapshots took 7.4 s without the archive's batching of events, and 7.4 to 8.1 s with it, so that was not ported. The runs are not comparable in detail, because the machine's load differed.

An export of scattered 4 KiB blocks copies only about 10 MiB/s. The archive found `qemu-nbd`'s allocation of L2 tables to be the limit; that was not examined again.

## A wrong guess

The host's check of a block status reply was taken for unrelated to layers, and not ported. No simulator test listed the extents of a layer above 0, so all of them passed, and the first end-to-end test
retried for ever.
