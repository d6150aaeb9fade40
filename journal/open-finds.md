# Causes of the bugs found after the first list

Three independent tests (model-labelled) of the core, the clients and the operator's tools showed these on the programs of 88abd4d.
The README has the symptoms, and `tests/reproductions` the scripts. Causes and fixes come from reading the code.

| ID | Cause | Fix to try |
| --- | --- | --- |
| MOVE-11 | An idle QEMU 7.2 does not reconnect, and `attached_disk.cc` forgets its client after 20 s. | Count a client that a restart disconnected until one connects. |

Seven records under random faults, with 372,479 requests, had one violation, which was MOVE-1.
Model-labelled. Unchanged programs of 867dcea, on 3 cores of a busy machine, with stores of 256 MiB in /dev/shm. Causes come from reading the code, and no fix was built.

## RESTORE-11: Orphans vanish from `orphan list`, and health becomes `ok`, after devices are replaced
- **Cause:** src/manager/leader_state.cc:44 scans a server when it connects, so a blank or added one is scanned before it has data. No map change repeats the scan. **Same mistake (read only):** add, drain and remove, because `collect_orphans` drops a removed server's report.
- **Fix:** scan a server again when its set of complete groups changes, and count its scan as incomplete until then.

## MOVE-12: Bulk creations stall a migrated VM
- **Cause:** src/manager/ownership.cc:75 puts the transfer in the one FIFO of src/manager/catalog_writer.cc:100. Forced attachments wait there too (read only).
- **Fix:** run ownership changes before queued operations, and between the transactions of a bulk creation.

# Restore, printed steps and alerts

An independent test of the operator's tools (model-labelled) showed these on the unchanged programs of 422c626. Each showed in every run (2 to 4),
and held without its trigger. Causes and fixes come from reading the code.

## RESTORE-12: After a restore, a name attaches the disk that had it at the backup
- **Cause:** `check_restored_attachment` (src/manager/restore_guard.cc) needs `is_name_released` and an orphan. A later detachment replaces that mark
  (`RevocationTable::add_revocation` keeps the maximum), and a successor that the backup has under another name is no orphan.
- **Fix:** store the last deletion apart from the last revocation. Refuse an unforced attachment of each disk that was deleted after the backup, with or without an orphan.

## RESTORE-13: `--force` overlooks a host that has not reported since a restore
- **Cause:** `plan_detachment` (src/manager/api_detachment.cc) returns success for a record without a host, and revokes nothing. `plan_attachment` takes the
  branch of a detached disk, which records no fenced host and no `disk_force_attached` event. Only the guard reads `AccessTable`.
- **Fix:** treat the owner that the servers report as the disk's host in both: revoke above its epoch, and add it to `fenced_hosts`.

## RESTORE-14: A restore during a live migration disconnects the running VM for good
- **Cause:** a standby attachment has no token, so `plan_reconciliation` (src/manager/restore_reconciler.cc) skips it, and the complete update ends the export.
  The VM is on the standby host after a switch without a manager, and while it is idle after a read of the destination.
- **Fix:** recover a standby export whose event token is valid and whose attach epoch is the owner's, in either order of the reports.

## RESTORE-15: A restore takes a recovered disk for a deleted one
- **Cause:** `disk recover` writes no revocation, so the servers keep `is_name_released`, even from before the backup. The guard then refuses the attachment while any orphan exists.
- **Fix:** let a recovery supersede the mark, and ignore a deletion that the backup's record has seen.

## RESTORE-16: A failed host that returns after a restore brings a purged disk back
- **Cause:** `RestoreReconciler::recover_disk` trusts the inventory. Servers report revocations only for the disks of the last `OrphanRequest`, and no scan follows unless an orphan exists.
- **Fix:** schedule the scans after each inventory that added a disk, or ask the servers before adding it.

## RESTORE-17: After a restore, each disk's first live migration waits as after a failed host
- **Cause:** `assign_owner` skips to the epoch floor, and `AttachmentFeed` (`handle_status`, `add_attachment`) accepts a release only of `attach_epoch - 1`.
- **Fix:** store the previous owner's attach epoch in the record, and compare with that.

## Bugs of the clients and the hook

An independent test of the clients (model-labelled) showed each in at least 3 of 3 runs on the programs of 422c626, and VM-22 on those of 40f84e1.
Each control held. The scripts of STALE-11 and VM-19 hold at 40f84e1, in 3 of 3 runs.

| ID | Cause | Fix to try |
| --- | --- | --- |
| STALE-10 | `AllocationMap` assumes that only its session changes the disk, and `RangePlan::take_step` skips its holes. An abandonment fills them. | Drop a group's runs when its epoch changes. |

Not followed: in a pool of three servers with one evicted, the other two lose their devices together. The evicted one never joins, because
`should_join` needs every peer that is up in the map, and `server abandon` answers "is up; drain it instead" (2 of 2 runs).

An independent test of the core (model-labelled) showed the next three on the unchanged programs of 422c626 and ff53350. Each held without its trigger.
Causes and fixes come from reading the code.

## RESTORE-18: Until the first orphan scan ends, a name attaches the deleted or purged disk
- **Cause:** revocations arrive with the `OrphanReport`, after the scan. Until then `check_restored_attachment` (src/manager/restore_guard.cc) passes a disk that the
  backup has attached, and a purged one, which the `AccessReport` omits. `assign_owner` then ends `has_restored_owner`, so the late revocation is ignored.
  The window is 0.3 s with an orphan of 250,000 extents, and grows with the orphans' size.
- **Fix:** send the revocations in the `AccessReport`, and refuse an unforced attachment of a restored disk that is not served until they are applied.

## RESTORE-19: A disk that was purged before its first attachment returns, and hides its successor
- **Cause:** `CatalogChange::purge_disk` (src/manager/catalog_writer.cc) writes no revocation for it, so no server knows that its name was released.
  **Same mistake (read only):** every deletion of such a disk before `upgrade finalize`, or with a retention of 0.
- **Fix:** always write the revocation.

## RESTORE-20: A disk that was purged while a server was down returns as an orphan
- **Cause:** servers report purges only for the disks of the catalog (src/server/orphan_scanner.cc), and peers do not copy saved revocations. The server that was
  down reports its data, and the others refuse every session.
- **Fix:** ask all servers for the revocations of each reported orphan, and repeat a purge.

An independent test of the store and its space (model-labelled) showed the next four on unchanged programs. Each held without its trigger.
Causes and fixes come from reading the code.

## STALE-12: After an accepted loss, an old copy replaces acknowledged zeros
- **Cause:** a regression from STALE-1. `has_no_outdated_copy` (src/placement/group_reconciler.cc) ends `has_accepted_loss` once the members are complete, although an old
  image, or the copy that a former member keeps for 30 s, still has versions from before the loss. `list_rolled_back_versions` (src/server/rollback_repair.cc) offers them,
  and they replace the holes, because a write-zeroes of a hole leaves no tombstone. **Same mistake (read only):** a sector that the loss returned to older data changes again.
- **Fix:** keep the epoch of the loss in the group for good. A store offers nothing from a copy that it has not synchronized since that epoch, and never if it joined as stale.

## SPACE-13: `server update`, `add` and `abandon` make the pool full
- **Cause:** only a drain and a removal call `check_space` (src/manager/api_servers.cc). A larger or a second failure domain lowers the limit at once, as does an abandonment.
- **Fix:** call it for every change of the servers that lowers the limit, with `allow_overcommit`.

## SPACE-14: A restart on a nearly full file system stops overwrites and trims
- **Cause:** a regression from SPACE-4. With under 5% free, `find_writable_prefix` (src/linux/file_allocation.cc) returns the bytes that a sparse file has allocated. The capacity is 80% of
  that, so the store is at 133% and has no spare segment. The purger sees a shortage too. Shown in a test cluster; other servers use the same prefix if their file is sparse.
- **Fix:** let the prefix take the free space that the stored data and its reserves need, before the 5%.

## SPACE-15: The addition of a smaller server gives `ENOSPC`
- **Found by:** the same test (model-labelled), in 3 of 3 runs. A server of equal size held.
- **Cause:** `rebalance_homes` gives the new server an equal number of groups, and it copies them up to its capacity. It then gives groups back, but `GroupCollector` keeps
  their copies for about 10 s, and `DataLimit` counts those, so the server refuses new data for the groups that stay.
- **Fix:** give an added server groups in proportion to its capacity, or stop its copying at the data limit.
## SPACE-14: A restart on a nearly full file system purges deleted disks
- **Cause:** with under 5% free, a server with a sparse file that does not fit gets a capacity near its stored data. It refuses new data, and `DiskPurger` sees a shortage.
- **Fix:** report the reduced capacity as such, and do not purge for it.

## Leads
None of these has been run or traced.
- A fenced VM's `virsh save` image is not checked when it is restored on another host (VM-1). The hook accepts `<reconnect timeout='0'>`.
- A second process that recovers a live shared volume might mark the running server's store as outdated (`permit_truncation`).
- `check_not_awaited` has no reports just after a manager's failover.
- The recorded positions may refuse the documented repair of an unreadable end of the log.
- After a rollback, servers of 88abd4d send the saved revocations as fences, which may exceed a frame with over 120,000 disks.
- After a restore, `attach --force` may lose a resize. One simulator seed of 1,500 had an attachment that never completed.
- `PUT /v1/servers` accepts a port with a leading zero as another address.
- `record_history.py` gets `ENOSPC` without a fault, probably because its write-zeroes now allocate (VM-11).
