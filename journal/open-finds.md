# Causes of the bugs found after the first list

Three independent tests (model-labelled) of the core, the clients and the operator's tools showed these on the programs of 88abd4d.
The README has the symptoms, and `tests/reproductions` the scripts. Causes and fixes come from reading the code.

| ID | Cause | Fix to try |
| --- | --- | --- |
| REPAIR-12 | `io_service.cc` sets `has_history` on an incomplete member, and `undo_lost_writes` walks only that history. | Skip torn versions in all histories, and choose the newest that remains. |
| REPAIR-13 | `in_doubt_repair.cc` assumes that an unreadable sector stays unreadable. | Keep the range pending until a read of it succeeds. |
| REPAIR-14 | `compactor.cc` gives up unreadable blocks when space is low. | Move the rest, and keep those pages allocated. |
| REPAIR-15 | `scrubber.cc` reads only extents. | Scrub the replayed log, and write a checkpoint if it is damaged. |
| MOVE-11 | An idle QEMU 7.2 does not reconnect, and `attached_disk.cc` forgets its client after 20 s. | Count a client that a restart disconnected until one connects. |
| LIMIT-8 | `RangeRunner::fill_pipeline` starts no job while the newest has parts left. | Interleave the jobs. |
| VM-16 | The hook skips the manager's check for a disk that is already attached. | Check the pool's version there too. |

Seed 118932 still fails at 88abd4d, and was not tried on processes. An approximation of the removed test of a partly copied block held
in 2 runs. Seven records under random faults, with 372,479 requests, had one violation, which was MOVE-1.
Model-labelled. Unchanged programs of 867dcea, on 3 cores of a busy machine, with stores of 256 MiB in /dev/shm. Causes come from reading the code, and no fix was built.

## RESTORE-11: Orphans vanish from `orphan list`, and health becomes `ok`, after devices are replaced
- **Cause:** src/manager/leader_state.cc:44 scans a server when it connects, so a blank or added one is scanned before it has data. No map change repeats the scan. **Same mistake (read only):** add, drain and remove, because `collect_orphans` drops a removed server's report.
- **Fix:** scan a server again when its set of complete groups changes, and count its scan as incomplete until then.

## SPACE-10: An accepted drain of a running server makes a half-empty pool full, and purges its deleted disks
- **Cause:** `check_space`, src/manager/api_servers.cc:125, compares with the raw capacity. The drain lowers the data limit from 71% to 63% and raises the use to 70%.
- **Fix:** apply `compute_rebuild_space` to the next map, as `finalize` does, and refuse above the purger's threshold.

## SPACE-10: `server add` of an equal server makes the pool full, and purges its deleted disks
- **Cause:** src/placement/rebuild_space.cc:43 lowers the share from 47% to 38% for every server, although the other domain's servers cannot shed data.
- **Fix:** compute a limit per domain from the usable bytes. Test the fix of SPACE-2 with this case.

## SPACE-11: The drain's space check ignores failure domains: the drain cannot end, and overwrites hang with no fault
- **Cause:** `check_space` sums over the pool. `return_partial_copies` (src/placement/space_balance.cc) gives a group back only to an `ACTIVE` holder, so the full partial copy stays a member and blocks writes.
- **Fix:** check each server's needed bytes in the next map. Drop a full server's partial copy while the group has two complete ones.

## ADMIN-13: `CAN STOP` says yes although the stop makes overwrites hang
- **Cause:** `can_stop`, src/manager/api_servers.cc:12, ignores space. **Fix:** require room for the server's groups on the others.

## MOVE-12: Bulk creations stall a migrated VM
- **Cause:** src/manager/ownership.cc:75 puts the transfer in the one FIFO of src/manager/catalog_writer.cc:100. Forced attachments wait there too (read only).
- **Fix:** run ownership changes before queued operations, and between the transactions of a bulk creation.
