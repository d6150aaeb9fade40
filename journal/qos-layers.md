# What each layer of rate control gains, and the stripe size

All runs use the simulator's `QosPool`: 6 servers of 4,000 units/s, 89% reserved, 24 greedy disks, seeds 1 to 3.

## Layers

The storm runs for 7 s, and then 12 Poisson disks start at 95% of their reservations for 12 s. The
variants without server scheduling were a patch on 7f1ff16: `DeviceScheduler::push` cleared each job's flow,
weight and deadline, and grants always applied, without their floor, at 0.9 times the fair share.

| Scheme | Windows met | Worst reserved p99, ms | Utilization |
| --- | --- | --- | --- |
| neither | 0, 0, 0% | 10,810, 10,742, 10,753 | 99.2-99.4% |
| manager's rates alone | 28, 26, 32% | 5,396, 4,651, 4,901 | 99.0-99.1% |
| the same, 5 s behind | 0, 0, 0% | 10,658, 10,576, 10,592 | 99.1-99.3% |
| servers' scheduling alone | 100% | 4.5, 7.0, 4.1 | 99.0-99.1% |
| both | 100% | 4.2, 4.5, 4.0 | 99.1-99.2% |
| both, manager 5 s behind | 100% | 4.1, 5.7, 4.2 | 99.1-99.3% |

The servers' scheduling provides the whole guarantee. The grants gain nothing that these runs can
measure, in fairness either. The comparison is harsh on the manager: its allocator takes a flow's completed
rate for its demand, so it finds a starved reservation slowly. An allocator built to work alone would do better.

Grants did cause harm until they were weakened. With the manager 5 s behind and a mix that changed from writes
to reads, utilization was 90.0%. Ignoring the grant at a server without backlog gave 98.6%.

## Stripe size

24 reserved disks with 70% writes each use 1 MiB that moves every 3 s. Hot groups may move.

| Stripe | Missed of 1,344 windows | Worst reserved p99, ms | Utilization, % |
| --- | --- | --- | --- |
| 64 KiB | 0, 0, 0 | 63, 68, 41 | 98.8, 98.8, 98.9 |
| 128 KiB | 0, 0, 0 | 57, 63, 58 | 98.7, 98.8, 98.1 |
| 256 KiB | 0, 0, 0 | 51, 166, 52 | 98.5, 97.2, 98.4 |
| 512 KiB | 107, 0, 16 | 402, 185, 253 | 95.7, 97.2, 95.3 |
| 1 MiB | 867, 764, 694 | 698, 657, 918 | 95.0, 91.0, 92.5 |

The default is 64 KiB. Fragments are at most that size anyway, so it splits only unaligned requests more.
