# Independent runs after 3b422945

Model-labelled tests of the unchanged programs as separate processes, by an author of none of the code. They ran on commits from bd2109f6 to 9640baad,
on one machine of 32 cores with a load average of 65 to 330. They therefore show safety, and say little about reservations.

## Finds

| ID | What happened | Control | Cause | State |
| --- | --- | --- | --- | --- |
| FAIL-30 | Planned restarts in turn stalled the disks of an aggregated limit for 30 s of 30, and the documented rolling restart for 2.2 s. | 0.0 s with a dedicated policy | A member of the ledger granted only 6 s after its join. | Fixed in 65a5ca1f: 0.0 s, and up to 4.9 s if the policy was idle during the earlier restarts. |
| STALE-25 to 27 | Stale reads from a rolled-back server | right data with a running agent or manager | See the [review](review-of-checks-after-3b422945.md#the-fault-model). | The first is fixed. |
| ADMIN-63 | `cluster wipe` of a host failed 7 times of 20 on ext4, and once on tmpfs. | 0 of 20 without writes | STALE-25's fix lets the holder create a file during the removal. | Fixed: the wipe takes the directory's lock. 0 of 20. |
| ADMIN-64 | A starting server took 685 MiB after one slow write. | 77 MiB | The first latency sample sized the device's window. | Fixed in 9640baad |
| none | Every script under libfaketime hung. | the build before jemalloc | Each library calls the other in its initialization. | jemalloc is gone. |

Reading suggested all but the last two rows before any run did: a journal entry or a diff admitted a wait or a window.

## Histories

`record_history.py`, one run each. No record had a lost write, a stale read, a second writer, an unexpected error or an exceeded limit.

| Profile, seed | Faults | Reads | Writes | Unsynchronized sectors lost | Longest stall |
| --- | --- | --- | --- | --- | --- |
| `power_upgrade`, 1: from 0.2.1, back, up again, and 7 power losses before the conversion ended | 68 | 91,175 | 45,483 | 3,710 | 3.7 s |
| `power`, 301 | 88 | 53,791 | 23,781 | 328 | 6.7 s |
| `snapshots` with power losses and planned restarts, 302 | 80 | 43,986 | 32,549 | 513 | 5.5 s |
| the same with slow servers, 310 | 120 | 37,586 | 22,991 | 338 | 4.6 s |
| `shared`, 303: the fullest window had 100.0% | 58 | 27,219 | 9,759 | | 4.6 s |
| `replays`, 304 | 90 | 36,839 | 18,068 | | 2.8 s |
| `full`, 305 | 43 | 48,297 | 11,291 | | 2.4 s |
| `power_leaves`, 307 | 71 | 31,263 | 18,565 | 359 | 2.9 s |
| `clocks`, 309 | 117 | 15,245 | 6,317 | | 7.6 s |

Seed 310, a repeat of 309, seed 311 of `slow` and seed 2 of `power_upgrade` reported only unfreed space, which was the checker's outdated size of a revocation.
With the corrected checker, `snapshots` with power losses (312) and `power_upgrade` (3) passed on 9640baad.
Two runs that damaged 0.5% of one server's metadata sectors again and again ended with that server out, and no wrong data. The one with logs had a damaged checkpoint commit.
Those have about 60 KB, so two damaged pages in one are likely, and the manual then asks for a wipe. One damaged page was repaired in 3 of 3 trials.
In that run an agent also logged a stop that no fault had requested, 20 s after the machine had run out of memory. The signal's sender is unknown.

The devices of the power profiles take 2 ms per sync, which meets the conditions for mirrors. The record does not count the mirrored commits.

The [audit](../docs/audit.md) ran for 165 s on 9640baad (seed 72, 17 faults, no power loss), and found P1 to P5 held, with no miss in 2,811 windows that were not exempt.
The disks of its aggregated limit stalled for 7.0 s, and the others for at most 3.7 s.

## What held

| Check | Result |
| --- | --- |
| `check_store_conversion.py`, 50,000 scattered sectors, also in a full pool | No wrong sector in three runs, with 13, 10 and 6 crashes before every store had format 2. |
| `check_reserved_space.py`, 125 steps of three seeds | No `ENOSPC` and no wrong read. The thin control failed. |
| Reserved space, by single commands | A drain counts unwritten reserved space. One of four concurrent reservations that fit only alone was admitted. |
| `check_snapshot_model.py`, `check_snapshot_instant.py`, `check_excess_tombstones.py` | Passed |
| Three saturated aggregated limits under 70 s of restarts and kills of one or two servers | The fullest windows had 100.0%. One policy stalled for 12.1 s, probably by two waits of 6 s after both of its servers had restarted together. That has no control, and is open as FAIL-31. |

The first version of the conversion's check killed at fixed delays, and so mostly hit servers that had not joined. It now waits for a join.

## Former bugs

All 195 cases of STALE, REPAIR, MOVE, FAIL and VM ran once, on the commit that was current at their turn.

| Cases | Result |
| --- | --- |
| 180 | Passed |
| 7 | Failed as the known issues say: MOVE-7, FAIL-7, VM-9, VM-11, VM-13 twice, VM-31 |
| 5 | Not run, because they need a release before 0.2.1: STALE-16, REPAIR-3 twice, VM-5, VM-16 |
| 1 | MOVE-5 hung under libfaketime, and passed with another allocator. |
| 1 | FAIL-17 with racks stalled for 16.7 s while the machine was out of memory, and for 4.8 s in one later run. |
| 1 | REPAIR-11 found only 2,632 to 2,676 of 2,700 damaged blocks in time, in three runs at a load average of about 90. It passed two later runs beside 0.2.1, which passed 3 of 3. A small regression is not excluded (REPAIR-21). |

The Cinder and Nova drivers and the provisioner's role were only read.
