# The bounded rate control with 400 hosts

This compares [the bounded rate control](bounded-rate-control.md) with the releases on 61 virtual machines: 16 servers of 4 cores, and 40 machines of 3 cores
with ten agents each. The load is 12,000 disks: 16 paced ones of depth 64 and 8 closed loops that reserve 2,000 each, 100 backups, 100 limited test disks
and 11,776 nearly idle ones. Rates and latencies come from the clients' records. The networking is tunnelled, and in almost every run one host lost 20 to 54% of its time
to the hypervisor, so single runs differ widely.

The builds alternated by whole pools. Rounds 1 to 3 used one set of machines, and round 4 another. Round 1 ran the rate control of 1e24721, rounds 2 and 3 that of 6bdb5be,
and round 4 that of a3a2fab. Marginal, reachable, deep and vhost-user ran in that order on one pool. Four runs of the new build are missing, because the script started
the load before the pool was provisioned. In the marginal run of round 3, ten hosts did not take part, and in d64d0fd's kill of round 2, four.

| Variant | Build | Round | Windows met, % | Backups, thousand units/s | Idle disks' p50; p99 in the storm, ms | Their p99 before it |
| --- | --- | --- | --- | --- | --- | --- |
| marginal | d64d0fd | 1, 2, 3 | 62.5, 67.2, 66.1 | 1.1, 1.1, 2.2 | 3,683; 7,208 / 3,846; 7,208 / 178; 7,054 | 7,208 each |
| | new | 1, 3, 4 | 64.6, 64.7, 79.5 | 5.7, 5.3, 5.4 | 8.9; 91 / 10.6; 87 / 7.2; 76 | 181, 126, 71 |
| reachable | d64d0fd | 1, 2, 3 | 99.7, 96.7, 95.9 | 6.4, 3.7, 2.6 | 24; 2,388 / 35; 5,323 / 340; 7,054 | 2,388, 4,380, 7,054 |
| | new | 1 to 4 | 95.3, 97.4, 95.3, 99.1 | 10, 10, 5.9, 51 | 7.8; 87 / 8.2; 87 / 9.3; 93 / 8.6; 91 | 71, 101, 91, 70 |
| deep | d64d0fd | 1, 2, 3 | 99.85, 99.86, 99.98 | 94, 141, 105 | 22; 460 / 20; 422 / 20; 451 | 901, 126, 610 |
| | new | 1 to 4 | 99.88, 99.95, 99.63, 100 | 147, 137, 48, 173 | 12; 99 / 14; 103 / 12; 97 / 11; 95 | 68, 80, 81, 76 |
| deep over vhost-user-blk | new | 1, 2, 3 | 99.26, 99.52, 99.03 | 122, 95, 64 | 12; 97 / 11; 81 / 13; 110 | 110, 99, 140 |
| deep, devices of 4,900, a server killed | d64d0fd | 1, 2, 4 | 99.0, 98.1, 100 | 1.8, 1.3, 2.1 | 257; 7,208 / 3,097; 8,389 / 83; 6,903 | 3,930, 6,062, 230 |
| | new | 1, 4, 4 | 97.9, 99.98, 100 | 2.5, 2.5, 2.8 | 27; 758 / 8.4; 85 / 8.6; 83 | 101, 68, 68 |
| 400 greedy disks of 8 KiB alone | 6332a21 | 1, 2, 4 | | 286, 257, 348 | | |
| | new | 1, 4 | | 259, 308 | | |

- **The collapse is gone.** In none of these runs did the new build stall a disk for 10 s, and no group lost a copy without a fault. d64d0fd had 100 degraded groups without a fault in one run.
- **After the kill,** the new build rebuilt in 8 to 10 s, at 95.7 to 96.6% utilization without the rebuild. d64d0fd took 18 s once, and was unfinished after 24 s twice.
- **A server that runs a tenth of the time, and another killed 10 s later.** The first try stalled disks for 25 s, because the slow server was never evicted. With
  091b5df it left after 4 s, no status sample had an unavailable group, the longest stall was 6.4 s, and 99.7% of the windows were met. That is one run.

## Missed

- Only one run met every window. In the marginal runs the other 16 disks missed some too. The reachable disks did no better than before, and in round 1 worse.
- In the marginal runs all unreserved disks together got about 14,000 units/s, which is 4% of what the pool can deliver. The floor follows each server's latest estimate, and
  the hosts' own budgets may hold back too; that was not traced.
- In most runs a few misses of 1 to 3% had no event.
- Status gave 137,000 to 455,000 units/s in storms, and mostly 290,000 to 390,000. The pool delivered 257,000 to 348,000 of 8 KiB requests without rate control.
- Without reservations the new build reaches 0.89 and 0.90 of 6332a21.
- Creating and attaching 12,000 disks took 13 to 22 s from round 2 on, against 5 s before and 7 s in d64d0fd. The durable events of each change arrived in between; the cause was not isolated.

## One round at f62d3fa

This build fills holes ahead of the log, polls, and keeps its floor under a low estimate. It precedes store format 2 and snapshots. No release ran beside it, and
these hosts lost at most 18% of their time, so the gain over the rounds above is not a controlled comparison.

| Variant | Windows met, % | Backups, thousand units/s | Idle disks' p99 in the storm; before it, ms |
| --- | --- | --- | --- |
| marginal | 97.9 | 7.8 | 70; 66 |
| reachable | 99.92 | 133 | 85; 64 |
| deep | 99.97 | 194 | 91; 61 |
| deep, devices of 4,900, a server killed | 100 | 2.2 | 76; 63 |

A write spent 2.5 to 2.9 ms in the server, against 6.5 before. One miss of 0.8% had no event, although the detector now allows for the agent's recent lag. In the marginal run, the
server that held backups longest showed no estimate of its own. A loop under 35% busy gives none, so its floor probably followed its throttled peak.

An audit with real power loss ran on 12 machines at f0f2609. Its records were lost before they were checked, so it shows nothing.
