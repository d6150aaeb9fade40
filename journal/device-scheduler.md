# The device scheduler: what stays, and what it delivers

Rate control may have 40 constants, and the device scheduler, the in-flight window, the reservation clock and
the device queue had about 45. Each rule was switched off by itself, in one binary built from cd1f1e4 with an environment
switch. Each removal ran the simulator tests and cases that it can affect, with one seed. All removals together
(2693268, 1f6f31a) then ran the `SlowQos*` tests with a live manager, `SlowOverlappingFaults` and `SlowFailover`, and
failed none that had passed.

## Kept

| Rule | Measure | With | Without |
| --- | --- | --- | --- |
| a flow that is ahead yields half to the surplus | longest shallow latency: a slow device in a rebuild; one that holds last copies | 4.0 s; 5.8 s | 7.3 s; 8.1 s |
| the lag rises no faster than time | longest latency after a server's pause of 8.5 s | 0.69 s | 3.14 s |
| equal deadlines within the lag's resolution | worst paced p99 at 89% reserved | 1.41 ms | 3.67 ms |
| the catch-up class | three windows after a host's pause of 600 ms, of 369 units/s | all met | 358 to 364 |
| the gate refunds a job that the device served as due | share of a greedy reserved disk | 1.03 | 0.88 |
| a weight of 16 for urgent maintenance, not 1 | reserved p99 in a nearly full pool | 3.5 ms | 21 ms |
| the deficit ends after a window of idle time | backups' units/s in `device/d16/r89` | 2,043 | 1,337 |
| a floor of 5% without overdue jobs | longest stall at 120% reserved | 6.6 s | 7.3 s |
| a lag resolution of 50 ms, not 100 ms | missed of 1,080 proportional windows at 200% reserved | 0 | 10 |
| a drain period that follows the drain's length, not 1 s | windows met in `device/d4/r89` | 100% | 99.7% |

The 5% floor costs the reserved disks 3% in an overload (shares of 0.79 against 0.81). It stays mainly because a
rebuild would otherwise stop for as long as the overload lasts. The drain's row is within the noise of that case, but
a fixed period would hold due jobs back for over 1% of the time on a slow device. The scrub's weight was not measured.

## Removed or merged

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| no delay of 50 ms before the floor | paced p99 at 89% reserved; of shallow queues | 1.41; 4.48 ms | 1.42; 4.61 ms |
| no credit of 16 units for an empty class | utilization in a rebuild; in compaction | 93.6; 77.8% | 93.4; 78.6% |
| one step bound instead of the window's smoothing, growth bound and initial latency | utilization and paced p99 | 98.5%, 1.41 ms | 98.5%, 1.42 ms |
| clocks slow down above a lag of 1 s, not 0.5 s | shares at 200% reserved; stall with 400 waiting flows | 0.472 to 0.473; 5.9 s | 0.472 to 0.475; 6.5 s |
| a deadline horizon of 1 s, not 2 s | five tests of stalls, large requests and fairness | | identical |
| priority for 1.03 times the reservation, not 1.25 | windows met in `onset/server-network`; p99 in `server-network/d16/r89` | 96.8%; 36 ms | 97.3%; 29 ms |
| the timer of a due job fires after 5 ms, not 1 ms | paced p99 | 1.41 ms | 1.41 ms |
| a device backlog of 20 ms, not 10 ms | utilization at 20 and 89% reserved | 96.4, 91.5% | 96.9, 91.5% |
| the reserved load averages over 1 s, not 0.5 s | p99 under extreme write skew; with moving hot ranges | 140; 30 ms | 142; 35 ms |

The other periods of 250 ms became one constant. A minimum backlog of one fragment instead of four changed nothing on
devices of 5,000 units/s, and was removed. That was wrong: at 500 units/s a coordinator's crash then stalled a disk for
1.08 s instead of 0.84 s. The minimum is one flow's window again.

## A pause was not made up

A paused host reached 357 of 369 units/s. Wrong guess: catch-up fragments become due while they pass the gate, the
credit round trip and the device's queue. Letting them skip the gate's backlog gave 359, 360 and a pass in three seeds.
A trace showed that they never left the host. Its own budget took the pause for a queue of 535 ms, fell to the
35 units/s that its average had decayed to, and needed 1 s to recover. The delay meter now drops the samples that
follow a gap, and all three seeds pass without the shortcut.

## Overdue jobs starved the others

After the loss of a server, a coordinator and the leader, a disk completed nothing for up to 4.0 s, with a fair share
of 17 units/s. Wrong guesses: rebuild and catch-up take the floor (4.1 s with all of it for the clients, 4.0 s with none for
catch-up). At depth 64 every request waits 5 s, so some disks were always overdue. They took all of the clients'
surplus, and the others waited until they were overdue too.

| The other jobs' part of the clients' surplus | Longest stall, five seeds | Longest stall of 60 backups in a small surplus |
| --- | --- | --- |
| none | 2.8 to 4.0 s (one seed, three commits) | 7.9 s |
| a fifth (0fa6c29) | 2.4 to 3.2 s | 7.7 s |
| half | 1.8 to 2.4 s | 8.1 s |
| half, and the larger minimum backlog (kept, f3feaf2) | 1.9 to 2.3 s | not measured |

## Requests that straddle a stripe

Of 8 KiB requests at random sectors, 15 in 128 cross a boundary of 64 KiB and cost two units per copy. Charging them
their policy cost would raise the utilization figure by that much, but only on the device model: a real pool does two
I/Os on two servers. The accounting therefore stays, and the checker reports the extra load as `split_load`.

Simulator, seeds 11 to 13, at 0fa6c29. Every reserved request is at a random sector. The paced and closed-loop disks
met all windows in the `device` rows. Rows of 75,000 for `device` have one seed.

| Case | Devices | Utilization + split load, % | Paced p99 idle, storm, ms |
| --- | --- | --- | --- |
| `device/d16/r20` | 5,000 | 96.2 to 97.1 + 3.0 | 0.7, **2.6** |
| | 75,000 | **92.6** + 5.8 | 0.7, 1.0 |
| `device/d16/r89` | 5,000 | **91.0 to 91.4** + 8.3 | 1.0, 2.7 |
| | 75,000 | **88.2** + 8.5 | 0.6, 0.9 |
| `device/d4/r89` | 5,000 | **84.6 to 86.2** + 7.9 | 1.1, **6.6 to 13.2** |
| | 75,000 | **88.3** + 8.5 | 0.7, 1.3 |
| `late-disk/none` | 5,000 | 97.9 to 98.1 + 1.7 | 0.7, **2.5** |
| | 75,000 | 96.9 to 97.1 + 1.7 | 0.6, 1.0 |
| `late-disk/depth-1` | 5,000 | 97.4 to 98.1 + 2.1 | 0.7, **2.6** |
| | 75,000 | 94.3 to 95.1 + 1.8 | 0.6, 0.9 |
| `late-disk/slow-host` | 5,000 | 97.1 to 97.4 + 2.7 | 0.7, **2.9** |
| | 75,000 | 95.3 to 95.7 + 1.8 | 0.6, 1.0 |
| `late-disk/distant-host` | 5,000 | **86.6** to 97.4 + 2.6 | 0.7, **2.8** |
| | 75,000 | 96.6 to 96.9 + 1.8 | 0.5, 1.0 |

At 5,000 units/s one fragment occupies a device for 1.6 ms, which is more than the latency goal's allowance. There
the disk of depth 1 gets only 54% of what it is owed. At 75,000 it meets every window. It first cost the pool 8.5
points, because the budget held the device's queue at 0.3 ms by idling it: 0.4 ms gave 94.3%, 0.5 ms gave 96.5% with
no margin for P5, and a smaller in-flight window gained nothing. A distant host stretched the surplus's ramp to 2.5 s,
probably because its reports dominate the median delay while few other requests pass. At f3feaf2 that case gave 94.9 to 97.1% in six seeds.

`storm.toml` ran on processes at 0fa6c29, on a busy machine with a load average of 27 to 34 on 32 threads before each run:

| Seed | Windows met | Utilization + split load, % | Worst paced p99 idle, storm, ms |
| --- | --- | --- | --- |
| 711 | **53.2%** | **94.1** + 2.5 | 1.1, **1,360** |
| 712 | 100% | 95.5 + 2.6 | 2.1, **12.4** |
| 713 | 100% | **94.4** + 2.6 | 1.4, **34.2** |

At a load average of over 40, an earlier commit met 27% of the windows and the release 25%. The earlier commit missed them
before the storm began too, so such runs measure the machine.
