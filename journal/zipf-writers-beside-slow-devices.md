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

## At 6324e461: most placements fit, and the surplus took their room

**The limit.** For 1,000 random positions of the disks, the busiest server's load was computed with the best possible choice of each read's copy: the maximum, over all sets of servers, of the load that only that set can serve.
It includes the split requests, but no margin, floor or background work, which take about 7%.

| Share of the placements whose busiest server needs over | 90% | 93% | 97% | 100% of its device |
| --- | --- | --- | --- | --- |
| one server out | 59% | 26% | 9% | 4% |
| two out | 66% | 35% | 14% | 7% |
| recovered, while the two servers catch up and serve no reads | 96% | 54% | 22% | 9% |
| recovered, afterwards | 26% | 9% | 2% | 1% |
| one out; two out, with substitutes chosen by their write load (300 positions) | 6; 4% | 3; 2% | 1; 0% | 0; 0% |

So **no scheduler meets every window in every run** with today's substitutes, but 15 of 24 runs missed, where the column of 93% predicts 8.

**The cause.** A closed loop is refunded each fragment that an idle server serves from the surplus. Its clock therefore stays at the present, and all its fragments for the busy server are due, although the disk is above its reservation.
They go ahead of the disks whose hot stripe is there, which have a skew level. In one simulated run, disks got 0.90 to 1.30 times their reservation.

The options ran in the simulator, with the disks of `zipf-two-slow` on ten servers, at six of the eight seeds of 1 to 28 that missed. Commit 4bfba969 has the switches.

| Windows met, % | Seed 2 | 5 | 6 | 13 | 22 | 27 | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 96.2 | 99.8 | 80.1 | 69.8 | 98.9 | 88.6 | |
| reads avoid a server with over 93% of due work | 94.9 | 99.8 | 80.1 | 69.8 | 99.1 | 88.6 | A wrong guess: the busy server seldom reports that much. |
| skewed jobs do not yield | 100 | 100 | 100 | 93.6 | 100 | 100 | Rejected: that rule keeps one disk's hot stripe from the others. |
| they yield after 140 ms instead of 50 | 100 | 100 | 98.1 | 80.7 | 100 | 98.2 | Rejected: those others would wait as long. |
| a floor of 1% for 100 ms after a late skewed job | 99.2 | 99.9 | 95.7 | 72.5 | 99.9 | 93.7 | |
| no surplus for reserved disks beside a full server | 100 | 99.9 | 99.7 | 86.6 | 99.9 | 100 | Rejected: a small reservation would get less than none. |
| **beside a late server, refunds leave the clock 100 ms ahead** | 100 | 99.9 | 98.8 | 94.1 | 99.9 | 99.5 | Chosen. |
| that, and a floor of 1% while a skewed job is late | 100 | 99.9 | 100 | 97.5 | 99.9 | 99.9 | Dropped after 7081d54c: the longest stalls grew from about 3.5 to 6 s on processes. |

A lead of 150 to 500 ms gained nothing more. 100 ms is within the margin of a window, so the lead should cause no miss by itself (argued).
`SlowSkew.SurplusOfOtherReservedDisksDoesNotFillTheServerOfTheHotStripes` puts ten hot stripes on one server. At three seeds it missed 157 to 424 of about 1,950 windows before, and one each now.

With reservations 4% higher, for the splits and background work of processes, eight other seeds met a mean of 87.9% before, 99.2% with the rule, and 99.8% with the smaller floor too.

**On processes, no gain is shown.** Eight runs of the five scenarios ran side by side on 32 cores. Each has its own random placement, and they spread far more than the builds differ.

| Build | Runs that met every window | Mean of each round, % | Seconds that each round waited for the hypervisor |
| --- | --- | --- | --- |
| b3d3052b, before | 9 of 24 | 87, 80, 93 | 0, 18, 3 |
| 7081d54c, with the smaller floor, in turn with it | 11 of 24 | 98, 87, 92 | 7, 23, 12 |
| 36ab4d54, the rule alone, with the new leaves and batching; not in turn | 5 of 32 | 84, 91, **23**, 84 | 88, 35, 239, 4 |

The rule stays for its gain in the simulator. Why the processes gain less was not traced; that needs a way to fix their placement. The smaller floor may matter more there.

**Cost.** The pool's utilization falls by 1 to 3 points beside such a server. With the thresholds of 0.3.0, 7081d54c also delayed the leave of a device at 60% by 1.5 to 2 s, and beyond 10 s at one seed of six.
With the comparison of write latencies, the refunds' rule changes that time by -0.5 to +0.25 s.

**What stands in the way.**

- The placement. Substitutes chosen by load move no data, and would remove most of the limit. They were not built: an idle server would take up to twice its even number of groups, which the rebuild's reserve of space does not assume.
- The catch-up (QOS-7). 21 s after the recovery, 75 and 101 of 153 groups were still catching up in two runs, and their reads all go to the other ten servers. The third row of the limit applies to the whole scored period.
