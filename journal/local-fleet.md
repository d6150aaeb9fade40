# Why 400 hosts on one machine missed their windows

## Problem

`scenarios/local-fleet.toml` met 52, 79 and 48% of its windows at 44147e0, and 97 of 224 runs of misses had no event. The machine looked saturated, at 210 us of CPU time per unit,
so the plan was to make requests cheaper and to let the surplus yield to a starved client.

## Method

Each row is one run on an otherwise idle virtual machine with 32 cores and `TMPDIR=/dev/shm`. A script sampled `/proc/PID/task/*/schedstat` by role, and listed the missed windows by disk and time.
Commits 6f95386 and 7c14da8 have it and the switches. "Stolen" is the time for which the machine's CPUs waited for the hypervisor; a run uses about 2,000 s. Runs of 47 s end just after the server's kill.

## Cause 1: the kernel divided the CPUs by session

The first table of run-queue times showed the generator's threads running for 1.7 cores and waiting for 5.9, while a fifth of the machine was idle. The launcher calls `setsid` for each node.
With `kernel.sched_autogroup_enabled`, which is the default of most distributions, each session is a scheduling group of equal weight. An idle agent therefore had the weight of a whole server, and so had all
16 threads of the generator together. The paced disks' backlog grew in the generator, where no agent can see it. That is why the backups kept their rate and the misses had no event.

| Sessions | Windows met, % | Utilization, % | Backups, units/s | Generator runs; waits, cores | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| one for each node (before) | 17.1 | 92.4 | 16,000 | 1.7; 5.9 | 81 |
| the same, with the generator's group at nice -15 | 91.9; 93.8 (47 s) | 89.5; 86.1 | 1,000 | 3.1; 0.6 | 16; 12 |
| the same without backups | 98.4 | 89.4 | | 2.7; 0.6 | 6 |
| one for the hosts, one for the other nodes, one for the generator, with the changes below | 10.6; 88.6; 99.94 | 78.3; 90.5; 96.4 | 700 to 7,000 | 2.2 to 3.1; 0.9 | **317**; 62; 9 |
| **one for all** | 99.62 | 97.5 | 7,500 | 2.9; 2.7 | 9 |
| the same, with the nodes in `SCHED_BATCH` | 99.96 | 97.7 | 7,500 | 3.0; 2.2 | 4 |

Groups also balance worse: with three of them the agents waited for 25 cores' worth of time instead of 16, and more of the machine was idle. `flowdisk-load run` therefore keeps the nodes in its own session.
`cluster up` by itself still makes a session for each node, which protects a small cluster from the user's other programs. A deployment is unaffected: systemd's slices replace autogroups.

- **The surplus did yield where the pool could see the shortage.** In the second and fourth rows the backups fell to their floor, and the windows still missed. Reserved traffic alone takes about 24 cores.
- **`SCHED_BATCH` was not adopted.** Its gain came from the servers' I/O threads, which took 0.3 cores instead of 1.3 to 3.5: a loop that is preempted looks busy, and offloads its sockets.
  On a compute host, an agent that cannot preempt would wait for a guest's whole time slice.
- **A hypervisor that takes over 5% of the time still breaks this scenario,** which leaves 11% of the machine idle.

## Cause 2: bursts of handshakes

The remaining misses were on hosts that had lost nothing, in the second after 40 other hosts lost their paths or regained them. A handshake costs 1.4 ms at each end, and 1,280 of them start at once.

| Change, in one session | Slowest payment request after the loss; the return, ms | Payment disks that missed then | Windows met, % |
| --- | --- | --- | --- |
| none | 358; 536 | 2; 30 | 99.62 |
| attempts on a silent path are spread (47 s) | 315; 140 | 2; 0 | 99.98 |
| and the handshake threads run at nice 10 (47 s) | 222; 137 | 0; 0 | 100 |

**A restored network.** Each silent route kept one connection request pending at all times, so all of them completed together. The failback's jitter came only after the handshakes. Now, while another route answers, an attempt
lasts one ping timeout, and the next follows after 1.5 to 3 s. That replaces the jitter, so a path is still used again within about 4 s. Without a responsive route nothing is deferred.

**Handshake threads.** A process has up to five, so a burst had five times the weight of the event loop. They now share the weight of one thread, which is nice 7 for five.
A fixed nice 10 was rejected on paper: the single thread of a saturated coordinator with one core would get a tenth of it, and need 9 s for 640 handshakes.

## Results

Commit 22b82bf has the changes above, and I/O threads that a preempted loop does not use. It alternated with the same commit plus [another read steering](read-steering.md) and the removal of two mechanisms, neither of which was adopted.

| | Windows met, % | Utilization, % | Longest stall, s | Runs of misses with an event | Stolen, s |
| --- | --- | --- | --- | --- | --- |
| 22b82bf | **99.46**, 100, 100 | **93.6**, 97.5, 97.7 | 7.8, 7.4, 7.3 | all 124 | 6, 2, 3 |
| with the steering | **99.99**, 100, **99.99** | 97.4, 97.7, 97.7 | 7.1, 7.3, 7.3 | all 105 | 9, 9, 4 |
| 80cdd2b, later and by itself | **89.5**, **99.99**, 100 | **92.9**, 97.2, 97.6 | 7.3, 7.3, 7.4 | all 119 | 65, 15, 24 |

Most of those runs of misses are in the exemption after the server's kill. The first run was slow from its start, without stolen time: the closed loops reached 12,000 units/s before the storm, against 19,000.
In the run that met 89.5%, the hypervisor took 5 to 9% from the server's kill on, and the paced disks never made up their backlog.
Each 99.99 of the second row is two windows of one disk, at 99.5 and 99.9% of what they owed: one in the second after the paths' loss, and one at 69.6 s without a fault.

## Runs before release 0.3.0

These are all the runs that were made. 9640baad and 629ae293 have the same programs, and each ran on its own machine. No older commit alternated with them, so a difference from the figures above may be the machine's.

| `local-fleet.toml`, 9640baad | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| stolen; CPU time used, s | 85; 2,110 | 27; 2,160 | 12; 2,156 |
| windows met, of 18,779 | **11,319** | **18,740** | 18,779 |
| exempt windows met, of 6,450 | 1,512 | 6,126 | 6,341 |
| utilization, % | **90.6** | 96.8 | 98.1 |
| backups, units/s | 1,976 | 5,245 | 5,827 |
| payment disks' p50; p99, ms | 181; 1,842 | 4.7; 115 | 3.4; 80 |
| longest stall, s | 7.58 | 7.30 | 7.28 |
| reserved disks' stall after the paths' loss; the server's kill, s | 0.58; 0.57 | 0.74; 0.51 | 0.48; 0.72 |
| runs of misses with an event | **96 of 97** | 26 of 26 | 15 of 15 |
| sectors read, in millions; P1 to P3 held in each run | 56 | 59 | 60 |

The results follow the stolen time, but 85 s cost far more than 65 s did at 80cdd2b. The runs were not profiled, so a higher CPU cost per unit is not excluded.
The miss without an event was that of `settlement-2` on `host-35`, a redirected host, from 48.6 to 53.6 s, which is in the exemption after the server's kill. It was not traced.
In run 2, the worst window had 97.2% of what it owed and ended at 15.6 s, before any fault.

Each round of 629ae293 ran the following three commands in order.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| **`fleet_start.py` with `large-pool.toml`:** stolen, s | 15 | 131 | 16 |
| ready; attached; every host has written, s | 13.4; 13.8; 16.6 | 20.0; 20.5; 23.1 | 16.6; 17.1; 19.2 |
| idle cores: all; servers; etcd | 9.46; 7.47; 1.73 | 9.72; 7.72; 1.73 | 9.23; 7.32; 1.67 |
| recovery from a kill of all processes, s | **13.8** | **16.1** | 9.9 |
| **`flowdisk-load run` with `large-pool.toml`:** stolen, s | 61 | 179 | 6 |
| reserved disks' stall at the freeze of 12 servers, s | 2.24 | 2.38 | 2.06 |
| proposals of evictions, including the start | 12 | 12 | 12 |
| longest time with degraded groups, s | 4.3 | 5.2 | 4.1 |
| windows met, of 1,240; exempt ones, of 5,600 | 1,240; 4,176 | 1,240; 3,902 | 1,240; 4,638 |
| runs of misses with an event | 40 of 40 | 41 of 41 | 40 of 40 |
| **`fleet_start.py` with `local-fleet.toml`:** stolen, s | 26 | 28 | 0.5 |
| ready; attached; every host has written, s | 4.5; 12.0; 15.7 | 5.7; 13.4; 17.3 | 5.6; 11.9; 15.2 |
| idle cores: all; hosts; servers | **2.07**; 0.90; 0.59 | **2.05**; 0.89; 0.57 | 1.85; 0.82; 0.51 |
| recovery from a kill of all processes, s | 8.9 | 5.5 | 5.3 |

- **192 servers miss the 10 s for a recovery in two of three runs.** Stolen time does not explain it: rounds 1 and 3 had the same. It was not traced.
- "Ready" is the duration of `cluster up`, which also accepts degraded groups 20 s after it has started the last node. The 20.0 s include the configuration and the starts, so they ended before that timeout.
- The stall at the loss of a domain is longer than the 1.58 and 1.69 s of [two earlier runs](large-pools.md#measurements).
- The idle pool of 400 hosts took 1.54 to 1.64 cores at [a3f550f](connection-cost.md).

`fleet_start.py`, which has been corrected since, turned every key of `[cluster]` into an option of `cluster up`, including the list `options`. This wrapper passed that list as arguments and counted the proposals of evictions, which were 0 in all twelve starts:

```python
import sys

sys.path.insert(0, "benchmarks")
import fleet_start

original_control = fleet_start.Cluster.control


def control_nodes(cluster, action, *nodes, options=(), **keywords):
    if action in ("kill", "down"):
        logs = [path.read_text(errors="replace") for path in cluster.directory.glob("logs/*.log")]
        print("evictions before", action, sum(log.count("proposing to evict") for log in logs))
    return original_control(cluster, action, *nodes, *options, **keywords)


fleet_start.Cluster.control = control_nodes
fleet_start.main()
```

## Is an agent's earlier use of I/O threads a regression?

No. One build alternated between the thresholds before and since commit 785b3ca0, in runs of 56 s on one machine, whose hypervisor became busy during the fourth.

| Threshold | Windows met, % | Utilization, % | Stolen, s | Agents' loops; their other threads, cores | Runs of misses with an event |
| --- | --- | --- | --- | --- | --- |
| 97%, and transfers of 120 us | **96.6**, 100, **48.1** | 92.4, 97.2, 82.2 | 8, 95, 340 | 12.7 to 13.2; 0.4 | 85 of 85, 15 of 15, **71 of 73** |
| 50% | 100, **12.6**, **52.4** | 96.7, 24.4, 83.5 | 15, 802, 521 | 13.2; 0.5 | 44 of 44, 40 of 40, 73 of 73 |

The cores are those of the first three runs' storms. In the run with 95 s, the hypervisor took at most 2% during the workload. The run with 802 s broke P3 too, with a stall of 19 s.

- **The machine is the limit.** The storm takes 27 to 28 of its 32 cores: 13.5 for the agents, 9.5 for the servers, 2.9 for the generator, 0.7 for etcd and 0.6 for the coordinators.
  In the run with 96.6%, the servers needed a tenth more CPU time than in the next two for less work, without stolen time. In the last three the hypervisor took 20 to 50% for long periods.
- **The misses without an event were not traced.** They lasted for 7 and 11 windows, at the end of the run, on a redirected closed loop and on a paced disk. An agent does not count the time for which a descheduled client leaves its queue empty, and the checker does.

Three runs of 9fa143d9 met **99.41**, 100 and 100% of the windows, with 93, 14 and 49 s of stolen time. The worst windows of the first ended at 8.6 to 9.1 s, just after the paced disks' rate rose tenfold.
With devices of 15,000 units/s, one run met **27%**, at 169,000 device units/s and 3 s of stolen time.

## Other faults

One run each, with under 4 s of stolen time.

| Fault | Result |
| --- | --- |
| All 400 hosts lose one network. | Every window outside the exemption was met. Reserved disks stalled for 0.49 s, and a backup for **3.7 s**; before the fault, an unreserved disk had waited for 4.7 s in the storm. |
| Hosts 0 to 39, which have all reserved disks, use six coordinators for 22 s. | **99.16%** of the windows were met, at 94.6% utilization. Reserved disks stalled for 0.72 s. One of 44 runs of misses had no event. It was not profiled. |

## Wrong guesses

- "The machine is out of CPU time." A fifth of it was idle in the run that met 17%. `/proc/stat` hid that, because it counts a wait in io_uring as iowait.
- "The agents cannot detect a starved client, so the detector needs another rule." With equal weights, each of the 131 runs of misses in three runs had an event.
- "Three sessions will do, and keep the nodes detached." See the fourth row; commit e335d99 has that launcher.
