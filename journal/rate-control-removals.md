# What each mechanism of rate control gains

Each mechanism was switched off by itself with a temporary switch in a build of bad8a6d. Each variant ran 29 cases of
`flowdisk-sim-qos` with seed 101: the six bottlenecks at depths 4 and 16 with 89% reserved, `onset/*`, `large-writers/*`,
`network-bound`, `one-core`, `slow-server/device/s40`, two with 400 hosts and three of `fairness/`. It also ran
`late-disk/depth-1`, whose own disk always misses. With everything on, all 29 met every window, and the longest stall was 7.1 s.

| Removed | Cases with a miss | Worst case | Other effect |
| --- | --- | --- | --- |
| reservation clock, and with it every deadline | 26 | 4% of a reservation in the worst window | |
| surplus budget | 19 | 0.9% (`400-hosts/server-network`) | |
| its headroom signal, which leaves a fixed target of 10 ms | 19 | 11% (`host-network/d4`) | |
| its ramp | 4 | 14% of windows (`large-writers/server-network`) | |
| its rule for chronic flows | 0 | | Beside a disk of depth 1, utilization falls from 97.3 to 46.6%. |
| write credit | 2 | 19% of windows (`large-writers/server-network`); 80% with 400 hosts | |
| traffic classes | 0 | | Backups get 41 to 47% less at a server's CPU, and 30 to 34% more in two other cases. |
| grants | 0 | | Equal disks differ by -55/+45% instead of -2/+1% (`hot-ranges/device`). `network-bound` gets 7% more. |
| flow window | 0 | | They differ by -72/+99% instead of -15/+7% (`sizes/server-cpu`). With 400 hosts, utilization falls from 91.9 to 86.5%. |
| overdue requests | 0 | | Stalls of 15.8, 10.3 and 9.7 s in `large-writers/*` |
| read steering | 1 | 53% of windows (`slow-server/device/s40`) | -19/+100% in `hot-ranges/device` |
| shedding | 1 | 75% of windows (the same case) | |

A fixed delay target is no better than no budget, which confirms the starting design's diagnosis.

The traffic classes gain nothing here, because at 89% reserved nearly all traffic has priority. Their gain is at 20%, where
they lower a paced disk's p99 from between 48 and 149 ms to between 3 and 9 ms ([priority-connections.md](priority-connections.md)).
[device-scheduler.md](device-scheduler.md) has the removals inside the device scheduler, and [qos-layers.md](qos-layers.md) that
of the whole scheduler. [surplus-grants.md](surplus-grants.md) has the grants in three seeds.

An earlier round at dcdbeb4 showed that removing the grants or the window raised the surplus of `network-bound` from 69,000 to
120,000 units/s. The grants' threshold for congestion was within the jitter, and rose to 10 ms (11ce176).

## Constants

`docs/qos.md` lists 46, against a goal of 40 and about 150 in release 0.1.0. I did not merge constants that only happen to
have the same value. The count leaves out fixed ratios such as "half of", the limiter, the capacity estimator and the
reports of misses. Read steering and shedding have nine, five of them without a derivation, and are the place to cut.
