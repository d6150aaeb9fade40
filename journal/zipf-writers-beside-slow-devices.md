# Zipf writers beside slow devices, on idle cores

## Problem

The goal is 100% of the windows from 10 s after a device slows down, with Zipf writers at depth 16 that reserve 88% of the remaining capacity. It had run only in the simulator and on overloaded cores.

## Method

`flowdisk-load run scenarios/qos/NAME.toml --set seed=N` with the seeds 7,101 to 7,103, on an otherwise idle virtual machine with 32 cores. The six scenarios ran side by side: the last on 12 cores, and the others on 4 each.
Release 004b6fa alternated with 3b422945, which has [leaves](slow-server-leaves.md). Every run has its own random placement of the disks.

| Scenario | Windows met, %: 3b422945 | 004b6fa | Utilization, %: 3b422945 | 004b6fa |
| --- | --- | --- | --- | --- |
| `zipf-slow-20` | 60, 81, 58 | 84, 62, 100 | 90, 93, 90 | 92, 90, 95 |
| `zipf-slow-42` | 100, 100, 97 | 79, 100, 100 | 94, 94, 93 | 90, 93, 93 |
| `zipf-slow-60` | 96, 100, 100 | 0, 96, 0 | 91, 93, 93 | 68, 96, 74 |
| `zipf-two-slow` | 100, 71, 100 | 0, 0, 0 | 91, 86, 91 | 50, 45, 47 |
| `zipf-recovery` | 35, 40, 43 | 48, 55, 70 | 83, 85, 83 | 89, 90, 90 |
| `saturated-coordinator` | 100 each; worst p99 5.2, 4.8, 5.3 ms | 100 each; 5.5, 4.2, 4.4 ms | | |

Every miss had an event, no sector was lost, and the longest stall was 6.1 s, against 6.6 s. 88abd4d was not run; its p99 behind a coordinator was 25 to 44 ms on a busy machine.

## Findings

- **The goal is missed:** 6 of the 12 runs with slow devices met every window, against 3 of 12 before. Each run had an eviction.
- **The remaining misses look like skew (QOS-9).** They are steady to the end of the run, and of a few disks, and 004b6fa has them too where it evicts. No run without the fault or with uniform offsets was made, so this is inferred.
  At 20% the new release is worse in these three runs, which the placements may explain, or the load of a leave on few substitutes.
- **The recovery was a regression.** Returning servers made a third copy of a third of the groups for their whole catch-up. That was fixed afterwards, and checked in the simulator only.
- Stripes of 16 KiB and moves by load, the two remedies for skew, were not measured here.

## The reproductions of rates

They ran once each after the [ledger](limit-ledger.md), on a machine with a load average of 50 to 400. Those with guests or shell scripts did not run.

| Bug | Result |
| --- | --- |
| QOS-11 | Held in two runs of two, where it had failed four of four. It is closed. |
| QOS-7 | Held in two runs of two, but it had failed only two of five. |
| QOS-9 | Held once, and once missed 587 of 1,952 windows, down to 79%. |
| QOS-6 | A capacity of 30,000 IOPS with 1,742 units/s delivered; windows down to 60% under compaction, and to 83% during a failback. |
| QOS-21; QOS-23; QOS-24 | Windows down to 29%; to 33%; the guest gets 21% of its reservation. |
| LIMIT-6; LIMIT-11 | A window of 115%; 77% of the reservation. |

## At c157a29b: the misses are skew

[The scenarios' results](../docs/scenarios.md#slow-and-rebooting-servers) have the runs. Detection is no longer the problem: the first slow server was out within 5.8 s in each. But only 5 of 18 runs with Zipf writers met every window, against 6 of 12 above.
No older build alternated with them, and each run has its own placement, so a regression is neither shown nor excluded. The recovery rose from 35-43% to 54-70%.
`slow-server.toml` met every window in six of six runs, which closes [QOS-29](QOS-29-misses-after-an-eviction.md). The rolling reboot met every window in its first three runs on processes; on a busy machine it met 88%.

The simulator separates the causes, with `skew/zipf-writers-6` set to the shape of `zipf-slow-20` without unaligned requests, at seeds 1 to 9:

| Variation | Runs that met every window | Worst run, % |
| --- | --- | --- |
| none | 6 | 84 |
| uniform offsets | **9** | 100 |
| no slow device, and 11 servers | 6 | 91 |
| a depth of 64 | 3 | 86 |

So the slow device is not needed for a miss, and the skew is. A quarter of each disk's writes go to one pair of servers, which gives a server's load a standard deviation of about 9% of its capacity (computed).
A deeper queue does not help. The simulator misses less than the processes do, and that gap was not traced. Moves of groups by load and smaller stripes remain the remedies, and neither was built.
