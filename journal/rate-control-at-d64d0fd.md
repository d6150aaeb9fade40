# Rate control of release d64d0fd, as measured

Bold figures miss a goal. [Scenarios](../docs/scenarios.md#results-on-one-machine) has the runs with faults.

## On separate machines

`scenarios/machines/network-bound.toml` has 4 servers, 8 disks that reserve 2,000 each, and 32 backups. It
[ran](../docs/scenarios.md#separate-machines) with `--set unaligned_share=0` on 33 virtual machines with tunnelled networking, which
loads their CPUs. Single machines lost up to 30% of their time to the hypervisor.

| Rate control | Windows met in each run, % | Backups, thousand device units/s |
| --- | --- | --- |
| commit 11ce176, the third run without managers | 100, 100, 100 | 120, 67, 68 |
| the same, while one reserved disk's host lost 26 to 30% | **92.2, 89.8, 95.4**; only that disk missed | 25, 16, 37 |
| release 0.1.0 | 57.6, 59.6 | 173, 189 |
| release 0.1.0, each backup limited to 500; 750; 1,100 | 100; 100; 81.7 | 20; 30; 45 |
| limited to 1,500 | 99.0, 100, 96.9, 87.8 | 61 |
| limited to 1,750 | 100, 93.3 | 72 |
| limited to 2,000; 2,500 | 98.2, 96.7, 100; 82.0 | 82; 103 |

## In the simulator

`flowdisk-sim-qos CASES --seed 301 --count 3` at commit e2a4ad3, with the [cases](../docs/simulator.md) of depths 4, 16 and 64, 20% and
89% reserved, and live and dead managers. Utilization leaves out the 3 to 8% that requests take by straddling stripes.

| Bottleneck | Runs that met every window | Longest stall | Lowest utilization | Reported over delivered capacity |
| --- | --- | --- | --- | --- |
| devices | 36 of 36 | 4.2 s | **84%** | 1.02 to **1.19** |
| servers' CPU | 36 of 36 | 5.7 s | 92% | 1.01 to 1.14 |
| servers' network | 36 of 36 | 4.6 s | 79% | 1.01 to 1.11 |
| a host's CPU | 36 of 36 | 5.2 s | 100% | 1.00 to 1.12 |
| a host's network | 36 of 36 | 7.0 s | 85% | 1.03 to 1.11 |
| a coordinator | 36 of 36 | 6.5 s | 100% | 1.01 to 1.12 |
| each, at a storm's onset | 18 of 18 | 4.2 s | 92% | 1.05 to 1.11 |
| 40 writers of 1 MiB | 9 of 9 | 7.1 s | 89% | 1.08 to 1.12 |
| one of 16 devices at 20 to 80% of its speed | 12 of 12 | 6.3 s | **91%** | 1.08 to 1.10 |
| one of 16 networks | 12 of 12 | 6.5 s | 97% | 1.10 to **1.17** |
| one of 16 CPUs | **7 of 12**; the worst window had 95% | 5.9 s | 97% | 1.09 to 1.12 |

No miss went unreported, and 8 disks that met every window had an event. With devices as the bottleneck and depth 16, utilization is
96.5% at 20% reserved and **91%** at 89%. A paced disk's p99 is then **2.6** and 2.7 ms, against 0.7 and 1.0 ms on the idle pool.

| `fairness/*`, seeds 201 to 203 at 11ce176 | Largest deviation from the mean, with grants | Without |
| --- | --- | --- |
| devices | 2% | 57% |
| servers' network | **13%** | 61% |
| a host's network | 3% | 13% |
| servers' CPU; a host's CPU; a coordinator | **37%; 17%; 37%** | 96%; 37%; 141% |
| half of the disks redirected | 6% | 2% |

## On one machine

`flowdisk-load run` on a virtual machine of 8 cores, with three seeds each, at commit e2a4ad3 (`slow-server` at 11ce176).

| Scenario | Windows met, % | Longest stall |
| --- | --- | --- |
| `cpu/host`, `cpu/coordinator` | 100 in each | 0.4 s |
| `cpu/servers` | 100, **98.3**, 100 | 3.1 s |
| `qos/slow-server`: one of 16 devices at 20% | **42.6, 51.5**, 100; the worst window had 98.7%, and some misses had no event | 9.9 s |

