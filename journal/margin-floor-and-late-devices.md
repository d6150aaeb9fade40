# A larger margin, a floor that yields, and the eviction of late devices

## Problem

A study of missed windows at 004b6fa found three causes that small changes remove: a device between 50 and 85% of its speed stays (QOS-22),
a margin of 1.03 covers a pause of only 150 ms, and greedy disks keep their floor at a server that hot stripes overload.
Its prototype broke at least six simulation tests. No bound of those was changed.

The tables are from `flowdisk-sim-qos CASE --seed 701 --count 3`, with each change alone. Development used seeds 1 to 6.
They precede the margin's rule for late jobs, which changed neither `pause` case's windows at seed 1.

## 1. A late device below 85% is evicted

| `slow-server/device/s60`, reserved disks with `write_share=0.7` | Windows met, % | Utilization, % | Greedy units/s |
| --- | --- | --- | --- |
| before | 53.3, 53.3, 53.3 | 76, 77, 74 | 1,387, 1,401, 1,514 |
| after | 100, 100, 100 | 95, 95, 95 | 1,200, 1,201, 1,162 |

- The prototype applied 85% to the expected capacity, which is at least a fifth of the peers'. A restarted server with a slow device then never got its trial.
  The 85% now apply to the server's own peak, and the bound from the peers alone stays a tenth.
- The prototype dropped the comparison of throughput. On a real device, small durable writes lower a saturated server's estimate more than its peers',
  so a tenant could have had the busiest healthy server evicted. The server must still serve fewer units than its peers; only the factor of 1.25 is gone.
  A pool that only writes therefore gains little.
- **Not measured:** a real device that is the bottleneck. Equal files on one busy machine had estimates from 74,000 to 187,000 units/s. A real device that
  recovers to just under 85% of both its peak and its peers stays out until its server restarts.

## 2. The margin grows to 1.15 while the servers have room

With the membership planner, the margin first failed two tests: a window at 99.76% without an event, and [QOS-32](QOS-32-idle-server-looks-late.md). Commit 44147e0 reverted it, and three
other tests then failed, which pass at 7165d82 without the planner: `CompactionOfANearlyFullPool` (26 of 1,524 windows), `SpreadsOverCoordinators*` (a stall of 1.11 s) and `IsReportedAndEvicted/0` (a wrong cause).
Reverting the other changes of this entry altered none of the three. The margin was therefore restored, and its two failures were traced instead ([the unreported miss](unmet-detection.md)).
Two of the three that it hides have fixes of their own ([the checkpoint](SPACE-33-checkpoint-stall.md), [the cause](qos-network.md)). Commit aff19567 fixes the redirection's stall: abandoned reads stayed queued ahead of their repetitions. Without the margin, it lowered the seeds with a stall over 1 s from 5 to 1 of 16.
The margin had no run on real processes.

| One process stops for 400 ms | Closed loops' windows met, % | Paced disks' | Greedy units/s | Lowest greedy disk, against the mean |
| --- | --- | --- | --- | --- |
| `pause/server/r80`, before | 93.0, 92.6, 89.5 | 85.2, 84.8, 87.0 | 3,588, 3,630, 3,739 | -7, -6, -8% |
| after | 100, 100, 100 | 89.5, 89.5, 89.9 | 2,894, 2,954, 3,036 | **-19, -15, -40%** |
| `pause/host/r89`, before | 81.0, 81.3, 81.0 | 92.0, 90.6, 91.3 | 2,200, 2,254, 2,240 | -12, -13, -10% |
| after | 100, 100, 100 | 92.4, 91.0, 93.1 | 1,746, 1,711, 1,730 | **-28, -44, -53%** |

Greedy disks lose 19 to 24%, and their longest stall rises from 2.0-3.0 to 4.0-6.3 s. They also share less evenly, which is not traced. The guess that
the budgets defend the raised rate was wrong: with headroom at the nominal rate, the lowest disk had -50 and -44% instead of -49 and -44%.
A paced disk still misses, because its backlog is owed after 100 ms.

| Failure | Cause | Rule |
| --- | --- | --- |
| `SlowQosFairness` | A reserved greedy disk got the increase on top of its share. | A disk that is ahead gets none. |
| `AggregatedReservation` | A policy of weight 1 got 12% of surplus. | The increase falls with a weight below the default. |
| `DeepQueueInOneGroupMissesAlone` without a manager: 70 of 714 windows | The increase competed with late jobs, although due work was only 87% of the hot servers. | No disk gets it while a server has 50 ms of due and overdue work queued. |
| `SlowQosReservation.LargeRequests`: 43 to 107 windows at four seeds | The same. | The same: 0, 0, 1, 1 and 0 windows at five seeds. Without the increase, two of them missed 0 and 3. |

The hot group was first taken for a matter of skew. Counting the skew without the increase passed at the test's seed, and missed windows at two of three others.
Withholding the increase from disks with a skew level passed at five seeds, and left `LargeRequests` broken. The rule for late jobs replaced it, and passes at the three seeds tried.

`LargeRequests` with a live manager then still missed at 3 of 6 seeds, and at 2 of 12 without the increase. A threshold of 10 ms instead of 50 passed the test's own seed only by chance.
The skew meter's slack of 8 units was below one request of 1 MiB, so even disks got skew levels, and yielded for a second. The slack is now half of the disk's
largest recent request, up to 1 MiB. Seeds 0 to 5 then met every window, with and without a manager, and so did the new seeds 6 to 11 with one.

## 3. The floor is 1% beside late jobs with skew

| Windows met, % (greedy units/s) | `skew/zipf-writers-6`, seed 701 | `skew/zipf-writers-8`, seed 702 | The other four runs |
| --- | --- | --- | --- |
| before | 55.7 (747) | 69.0 (503) | 100 |
| this change alone | 62.1 (667) | 72.0 (474) | 100 |
| the margin alone | 55.5 (796) | 68.8 (505) | 100 |
| both | 60.6 (650) | 71.0 (428) | 100 |

The gain is small, and QOS-9 stays: those placements overload a server without any surplus. The prototype gained more, because it also deleted the rule for
disks that are ahead. Commit b2c562b has these variants, each with the larger margin:

| Variant | Windows met at three development seeds, % | Longest wait in `ReservedDisksThatAreAhead*`; its bound is 6 s |
| --- | --- | --- |
| 004b6fa's rules and margin | 94.5, 71.2, 85.5 | not run |
| the prototype: 1% beside any late job, no ahead rule | 100, 79.3, 99.8 | 7.5 s in the study |
| the ahead rule only while jobs are overdue | not run | 7.4 to 7.5 s |
| 1% for 100 ms after a late job that is not ahead | 100, 81.5, 99.9 | 7.3 to 7.4 s |
| that after 100 ms of lateness, and jobs that are ahead yield to the others | 86.0, 68.0, 84.4 | 3.6 to 4.0 s |
| 1% beside any late job that is not ahead | 99.2, 72.5, 99.1 | 4.1 to 4.6 s; four unit tests of the floor in an overload fail |
| **1% beside late jobs with skew** | 97.6, 72.4, 96.2 | 3.5 to 4.7 s |

Whatever takes the whole floor from unreserved disks leaves them to the overdue rule, which is designed for 7 s. The promises rank those windows above
a wait of 7.5 s, but the test's bound is binding. Measuring "ahead" over 1 s instead of 250 ms changed nothing.

## Removed

Late jobs with skew no longer alternate with the others after their yield. The study's ablation found no effect, and the tests of hot groups pass without it.
That is one removal for two additions; the other candidates await a run with 400 hosts.

## Requests that wait for over 10 s

With 24 to 40 unreserved disks of 1 MiB requests, at seed 1 and 24 s each:

| Queue of each disk | Cases | p99 latency | Longest stall |
| --- | --- | --- | --- |
| 1 MiB | overloads of devices, CPUs, links, a host's link and a coordinator; a coordinator at 89% | 7.1 to 8.2 s | 8.2 s |
| 2 MiB | 200% reserved, half of the hosts redirected | 14.4 s | 7.3 s |
| 4 MiB | a coordinator at 89% | 20.0 s | 7.4 s |

Only a request behind more than 1 MiB of its own disk exceeded 10 s, which P3 does not count as a stall. Bounding it would multiply the rate that overdue
requests take from reservations (QOS-20) by the queue's size, which a tenant chooses. Nothing was changed.
