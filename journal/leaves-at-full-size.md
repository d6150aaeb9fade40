# Leaves at full size

## Problem

[Leaves for slow servers](slow-server-leaves.md) met every window in the simulator. On the 96 server machines and 400 hosts of [the first study](where-the-time-goes.md), they looked worse than the evictions before them.
Each row is one run of `scenarios/dunvale.toml` on the same machines. The load starts at 10 s, the storm is scored from 22 s, and server-1 is killed at 42 s.

| Run | Commit | Windows met | Utilization | Longest stall | Evictions of running servers |
| --- | --- | --- | --- | --- | --- |
| old | f2b0da5 | 28.6% | 80.4% | 7.7 s | 4 |
| new | 0673f936 | 24.0% | 69.5% | 10.03 s | 12, as leaves |
| half rate | 0673f936 | 70% | | 15.2 s | 5, as leaves |

The commits differ in more than the leaves. The sources are the hosts' counters per 250 ms, each machine's samples per second, the pool's status per 2 s, the events and the servers' logs. Nothing was profiled.

## Measured

### The two runs had their stolen time in different phases

| Seconds | Old: 1,000 units/s | Old: cores stolen per server, of 8 | New: 1,000 units/s | New: cores stolen |
| --- | --- | --- | --- | --- |
| 10 to 20, not scored | **644** | **1.75** | 949 | 1.39 |
| 20 to 30 | 950 | 1.42 | **761** | **1.66** |
| 30 to 42 | 1,004 | 1.26 | 849 | 1.51 |
| 42 to 48 | 930 | 1.36 | 766 | 1.32 |
| 48 to 60 | 924 | 1.43 | 906 | 1.15 |
| 10 to 60 | 893 | 1.44 | 855 | 1.41 |

The old run's worst phase was before the scored one. The difference is 14% in the storm, and 4% over the whole load. Single seconds from 12 s on, by their stolen time:

| Cores stolen per server | Old: 1,000 units/s (seconds) | New: 1,000 units/s (seconds) |
| --- | --- | --- |
| 1.1 to 1.3 | 993 (14) | 887 (12) |
| 1.3 to 1.5 | 938 (25) | 883 (17) |
| over 1.5 | 647 (9) | 794 (17) |

Consecutive seconds are not independent, and a machine with more work loses more time. In the new run's storm, 19 servers lost over 2.5 cores in an average second, and in the old run's 15.

### Time line of the new run

| Second | Event | 1,000 units/s |
| --- | --- | --- |
| 12 to 21 | Servers 23, 53 and 72 are evicted; 8, 26, 32 and 52 depart. No rebuild starts. | 850 to 1,000 |
| 21.6, 24.2, 26.9 | 53, 23 and 72 return, while the stolen time peaks. In second 24, reserved disks begin 265 stalls of over 2 s. | falls to **567** |
| 27.5 | 23 and 53 are evicted again. Nine servers are out, which is the limit. The stall of 10.03 s, of an unreserved disk, ends. | 865 at 30 s |
| 31 to 46 | Nine servers are out in most samples. Server-42 first asks at 31 s and still has all of its groups at 46 s, with a mean write latency of up to 570 ms. | 740 to 960 |
| 42.3, 45.4 | server-1 is killed, and 72 returns. Reserved disks stall for 4.2 s from 44 s. | 695 |
| 48 to 60 | 9, 72 and 52 are evicted; the stolen time falls. | 830 to 970 |

### Returns

| Server | Returned at, s | After, s | Cores stolen, 1 to 4 s later | Change of the pool's 1,000 units/s, 2 s against the 2 s before | Asked to leave again after, s |
| --- | --- | --- | --- | --- | --- |
| 53 | 21.6 | 5.5 | 4.1 | -71 | 4.8 |
| 23 | 24.2 | 12.0 | 3.9 | -107 | 2.8 |
| 72 | 26.9 | 6.3 | 3.8 | -89 | 4.5 |
| 53 | 33.7 | 6.2 | 3.5 | -52 | 5.5 |
| 9 | 39.2 | 5.5 | 3.7 | -69 | 4.4 |
| 72 | 45.4 | 6.8 | 3.3 | -4 | 6.0 |
| 32 | 57.5 | 25.3 | 3.3 | +4 | the load ended |

- Every server was still slow. The mean change at a return was -55,000 units/s. At the eight evictions that did not coincide with a return, it was -16,000, from -98,000 to +148,000. Several returns coincide with the rise of the stolen time.
- **A returning server hardly writes for 1 to 2 s.** In 14 of the 17 returns of all three runs, one of the first samples shows its drive under 16% busy, against 50 to 80% afterwards, and its process takes up to 1.2 cores in user mode, against 0.5.
  2.8 s after its return, server-23 received 3,428 requests/s and served 1 unit/s. The old commit does the same, but had three returns during the load.
- Most returning servers also send 20 to 80 MB/s while their drive is nearly idle. The data do not show what that is.
- 10 of the 12 evictions named the device. In 17 of the 25 logged requests that named it, its capacity was above 85% of the peers'.

### What was not the cause

- **The substitutes.** The servers in service had at most 37 groups, with a median of 34 to 37. Their median write latency was 18 to 24 ms, against 19 to 25 ms in the old run, and that of the tenth with the most groups was within 3 ms of it.
- **The volume of the catch-ups.** Background work took at most 27,000 units/s before the kill, against 33,000 in the old run. The rebuild entries of nearly all servers appear with the first return, not with a leave.
- **Map changes by themselves.** The new run had 80 epochs by 60 s, and the old one 41. From 51 to 59 s, 16 epochs passed at 900,000 to 970,000 units/s. A small cost would not show in these data.

### The run at half the rate

- Its throughput stayed within 5% of 525,000 units/s through the leaves before the kill.
- The stall of 15.2 s was in the prefill, 47 s before the first leave. 32 servers and 37 host machines then lost over 2.5 cores. Its cause is not known.
- Servers 87 and 9 returned 0.0 and 0.3 s after the eviction of server-1, and one group was unavailable at 44 s. Server-9 then lost 4.8 cores, and its mean write took 1.4 s.
  The stalls of 5.5 s began at 42.4 s. In the old run, reserved disks stalled for under 4.3 s after the kill.

## Inferred

1. **One pair of runs cannot rank the commits.** The phase of the noise explains most of the difference. The remaining 6 to 11% in quieter seconds fit the returns, and the capacity that nine absent servers no longer contribute: with 89% reserved, 87 servers are at 98%.
2. **Servers return early because their recovery is judged without load.** An idle machine that loses three cores answers its probes within 100 ms. The probation of 5 s tests only the device.
   The trial delay of 32 s is meant for this case, but `has_proved_recovery` skips it if the device was named, or after a single fast network probe. `name_slow_resource` names the device whenever the server is not starved and the network takes under half of the probe.
   The timers also understated the pauses: server-23 reported late timers for 0.7% of the time while it lost 3.8 cores, so the rule against frequent pauses did not keep it out.
   The rejoin delays of 2 and 4 s run during the probation, so only the third leave is longer.
3. **The pause after a return is probably the copy of the fences.** The map sends writes to the returned server at once, and it answers `kRetryLater` until it has the group's fences. Each of up to 32 sources sends those of all 12,000 disks,
   and the logic thread adopts up to 384,000 entries. The simulator charges no time for that, and its pools have few disks.
4. **A leave turns a crash into the return of a slow server.** If the crashed server had the only complete copy of a group, the server on leave is needed, and it returns to all of its groups. The logs do not name the reason for a return.

## In the simulator

`SlowUnderLoad.SecondLeaveLastsTwentySeconds` is the expected failure for QOS-33. Its server loses half of its time while it is in service, and none on leave. The second leave lasts 6.5 s; on the machines it lasted 6.2 and 6.8 s.
The test covers only the early return, not its cost. A wrong guess was that a constantly slow CPU would reproduce it: in all such runs in which the server left, it named its CPU and stayed out for the 20 s or more that were observed.

## Next steps, by expected gain

[Fence digests](fence-digests.md) and [leaves by quarters](leaves-by-quarters.md) record what became of the first four.

1. Keep the trial delay unless the device's capacity was degraded, and accept no single probe as a proof of recovery. With 32 s, all seven returns would have come later.
   It also keeps a recovered server out for longer, and holds the limit of a tenth, so it needs runs on many machines. It was therefore not changed.
2. Profile a return with 12,000 disks, on processes. If it is the fences, copy them before the join, or only those that differ. This also shortens the stall after every restart.
3. Return group by group: first one, as a test under load, and after a crash only to the groups that need the server.
4. At the limit, let a slower server replace the fastest one on leave, and compare the remaining capacity with the reservations.
5. Compare commits in at least three alternating pairs, over the whole load, and report the stolen time of each phase.
