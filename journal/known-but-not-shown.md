# Verdicts on the faults that were known but not shown on processes

The verdicts are model-labelled. A seed has another schedule after almost any change, so a pass of the same number proves no fix.

## Possible losses

| Item | Verdict |
| --- | --- |
| Seed 118932 | A [false alarm of the check](REPAIR-holder-check.md). |
| The test for a partly copied block | Restored, and it passes. |
| Compaction gives up an unreadable block | Shown and fixed: [REPAIR-14](REPAIR-14-compaction-discards-block.md). |
| Damaged commit headers | Shown and fixed: [REPAIR-15](REPAIR-15-log-not-scrubbed.md). |
| Two etcd clusters with two maps | The only known way to that state is refused since [ADMIN-1](ADMIN-1-two-etcd-clusters.md). A loss in that state was not tried. Servers do not compare two maps of one epoch, so assume that it can lose data. |
| A source agent that is cut off for a whole migration | Fixed with [MOVE-1](MOVE-1-source-overwrites.md), which has two simulator tests for it. |
| A stale descriptor after an agent's outage | Fixed with [VM-9](VM-9-save-around-restart.md), whose test requires exactly the incomplete requests. |
| A lost dirty log after an agent's outage | Shown with QEMU and fixed: [VM-34](VM-34-lost-dirty-log.md). |
| `server remove` after SPACE-9 | No loss, from reading: `remove_server` refuses any holder of a group, also at 88abd4d. Only the word `drained` was [wrong](SPACE-9-drain-of-stopped-server.md). |
| Skipped revocations | Fixed and tested with [RESTORE-8](RESTORE-8-lowered-epochs.md). |
| `permit_truncation` in a second process | Shown in the simulator and fixed: [STALE-14](STALE-14-second-process-outdates-store.md). |
| `check_not_awaited` after a failover | Shown in the simulator and fixed: [REPAIR-16](REPAIR-16-removal-before-reports.md). |
| Recorded positions refuse the repair of a log's end | Shown in the simulator. The procedure has a further step: [REPAIR-17](REPAIR-17-repair-of-log-end.md). |

## Reports about a branch with another store, which was never merged

| Item | Verdict |
| --- | --- |
| An `EIO` | Unknown, because the report names no trigger. No seed of the sweeps below got one. |
| Reads that waited 17 s after damage and a restart | Not shown. A further run of `reads_after_device_damage_and_restart.py` took 1.4 s at most, with 549 damaged blocks. |
| Seed 35910 | It passes at 88abd4d. |
| Full pools that stalled for over 20 s | Not shown by the sweep below. Without room for a rebuild, overwrites do wait for a failed server (`second_loss_stalls_overwrites.py`). |
| A stall of 19 s with 192 servers | Not tried: the machine was too busy for a timing result. |
| A limit exceeded by 0.4% | Not tried. Larger excesses at 88abd4d were shown, beginning with [LIMIT-1](LIMIT-1-unread-replies.md). |

## Stalls

| Item | Verdict |
| --- | --- |
| Seed 110585 (10.2 s) | It still fails at 88abd4d. A group's last copy was starting on a slow device, and joined 3.7 s after the healing. Only then could a forced attachment fence that group. The last replies came 6.4 s later, which fits the [wait of a limited disk](../docs/limits.md) from its fence. Both waits remain, and nothing bounds their sum. |
| Full-pool seed 378 (15 s) | Not shown by the sweep below, which is too small to exclude a rate of 1 in 4,000. The cause is unknown. |
| A restart takes 46 to 78 s per TiB | Not fixed, and not measured again. After a crash of the whole pool, P3 cannot hold beyond about 130 GiB per server. It needs a persistent index. |

## Sweeps

All seeds passed, with the fix of STALE-13 and without its excuse. The first three rows precede its second part.

| Seeds | Mix |
| --- | --- |
| 1 to 1,000; 400,000 to 402,999; 1,000,000 to 1,000,399 | unchanged |
| 1 to 1,000 | every run on a full pool |
| 300,000 to 301,999 | failures in turn and a final rollback, wherever the run allows them |
| 310,000 to 312,999 | the same |
