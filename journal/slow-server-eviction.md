# Evicting a slow server

## Problem

Release d64d0fd let a late server shed groups ([placement-by-capacity.md](placement-by-capacity.md)). That gave up a complete
copy before its replacement was complete, a tenant could cause it, and a second shedding lost acknowledged writes. It was
deleted in 27b141e. It also missed three faults: a device at 1% without reservations, a process that runs for 5 ms in every 90,
and networks that drop large packets.

The replacement must not fire on shared machines that lose 5 to 38% of their time, have saturated event loops and tunnel their
traffic, and no workload may trigger it.

## Removing shedding from a running pool

The map of a shed group is that of a failover plus a mark. Ignoring the mark makes the next map change add the home server again,
and the upgraded server's own join is such a change. Old servers would then shed again, and a substitute leaves a group of three
members most readily, which is the step that loses writes. They shed only if their writes take a larger share of their capacity than
the sum of their peers' do, so an upgraded server reports an infinite write rate. That also makes them restore their groups.

In one run on processes, a device of d64d0fd at 20% had shed 144 of its 240 groups. After the upgrade of another server it had all 240
again, shed none in the next 35 s, and the data survived the loss of a third server.

## Options for the evidence

The first three were rejected on paper as the only evidence.

| Evidence | Verdict |
| --- | --- |
| The latency of a probe ahead of all other work, against the peers' | A closed loop puts its whole queue at the slowest server, however small its deficit, and a probe cannot pass a link's queue or a loop's iteration. The throttled process adds 45 ms on average, less than the p99 of 59 to 143 ms of healthy machines with 400 hosts. No threshold separates them. |
| The capacity estimate alone, as in 6332a21 | It falls when a busy loop starts few jobs, and knows nothing of the network. Kept for devices, if a probe and the timers agree. |
| The process's CPU time | Misses a slower clock and a slow link. At first left out, and added after a starved process kept up with a light load (below). |
| **A delay together with a low throughput** | Chosen. A tenant can make a server late only by making it work. A late server is saturated, so its throughput is its capacity. |

What is left to a tenant is to make a unit expensive. Four rates are therefore compared: units, requests, written data and all data.
Smaller requests raise the second, writes the third, and reads of written sectors the fourth. A server with twice its peers' rate in any of them is never judged.

Idle peers have proved no throughput. In a queue with random arrivals, one job per latency is the unused capacity, so a peer's
proof is its throughput plus one probe per probe latency. Propagation delays only lower that figure.

| Constant | Reason |
| --- | --- |
| late: 100 ms, and 4 times the peers | what a reserved disk can make up |
| starved: 70% of the time | The worst healthy machine loses 38%. A CPU quota of 20% gives 75 to 80%. |
| a third of the proved units, 40% of the requests and data | Healthy machines differ by 0.95 / 0.62 = 1.5, and the workload may have changed. |
| two thirds of the proved writes | Writes cannot avoid the server: at 20% of its speed and 30% writes, they fall to about half (computed). |
| half of the present throughput, 200 ms | At equal writes, a machine 1.5 times slower has 1 / 1.95 of the units if a write costs 1.8 reads (computed). The margin is thin, so the delay is twice as long. |
| device: a sixth | A device at 10% stalls large writes, and one at 25% does not. |
| 2.5 s; 0.4 s at a thirtieth | leaves half of the 10 s of a failover for the hosts to catch up; `stuck-device.toml` allows 2.5 s |

## What failed

| Fault | Cause | Change |
| --- | --- | --- |
| With every device at 5% in an overload, one server was evicted. | Its queue was 13 s and its peers' 2.5 s, and their proof was from before the slowdown. | The peers must be punctual, and their present device capacity bounds their proof. |
| A very slow link returned 6 s after a failed trial. | The trial ended by a heartbeat timeout, which made it an ordinary eviction. | The map remembers the voluntary eviction as long as the eviction count. |
| Dropping large packets on the listening ports stalled a disk for 45.8 s on processes, and passed in the simulator. | A server's own probes use outgoing connections. The simulator's fault covered both kinds. | Each server also probes its successor. |
| CPU and network at 40%: 42.6 and 53.3% of the windows. | They had 38% of the proved units and 50 to 74% of the proved writes, just above the thresholds. | The comparison with the peers' present throughput: 80.4 and 63.4%. |
| The same: evicted only after about 10 s, and the link returned at once. | One round above a threshold restarted the confirmation. A link at 40% has under twice the round trip. | The evidence accumulates, and a recovery needs a round trip within a third of the shortest: 100%. |
| A tenant had a healthy server evicted, with one hot stripe that filled its link. | Other disks read unwritten sectors, which are units and requests without data. They raised the peers' proof and hid the hot server. | The fourth rate |
| The second slow server of a machine could not follow the first. | It had become the first one's substitute, and held the only second copy of recent writes. | Substitutes avoid a machine from which a server is out for slowness. |
| With 400 hosts, a process stopped for 85 ms in every 90 asked for its eviction only after 20 s, and was never evicted. | It completed 2,427 units/s in its short turns, and its lightly loaded peers had proved 7,913: at the threshold. | Late timers with under a quarter of a core need no comparison of throughput. On 6 local servers it is evicted within 5 s, or after another server's rebuild. |
| Random tenants had a server evicted in 3 of 100 runs. | The test limited every link just before the workloads, so the peers' proof was from faster links. | The test waits until the proof has expired: no eviction in 120 runs. The case itself stays open. |

Large probes on the heartbeat connections would need no new code: the connection blocks, and the server is evicted as silent. It would
return after each reconnection, and status would name the wrong cause.

## Results

On processes, three runs each with the eviction of 475b2a5, on a machine with a load of 60 to 100 on 32 cores:

| Fault | d64d0fd | Now |
| --- | --- | --- |
| a device at 1%, a disk limited to 3,000 IOPS, no reservation | not handled | evicted; the lowest window has 2,133 to 2,214 IOPS |
| a process that runs for 5 ms in 90, 1,500 IOPS reserved | not handled | evicted; 1,482 to 1,507 IOPS after 30 s |
| packets over 1,500 B dropped on both paths | stalls until the fault ends | evicted; the longest stall is 3.1 to 5.1 s |

In the simulator, with 16 servers, 89% of the remaining capacity reserved and no manager, the windows met from 10 s after the slowdown:

| Slowdown | Without shedding or eviction | With the eviction |
| --- | --- | --- |
| CPU at 20% | 53.3%, and a stall of 16.5 s | 100, 100 and **53.3%** in three seeds |
| CPU at 40% | 48.0% | 100% |
| network at 20% | | 100% in three seeds |
| network at 40% | | 100% |
| device at 20% | | **88.3 to 90.5%** |

The failed CPU run had evicted the server, and then gave the backups 5,179 units/s where the others gave them about 700. The device
was evicted after 4 s, and the misses fell into its rebuild. Both were measured before the surplus budget had a floor. With
the floor, at 091b5df, all five cases meet every window in seed 1.

## A full substitute

Overwrites wait for a partial copy that has no room, and the home server stayed out for its rejoin delay or for the minute for which a
dropped request counts. That was the one full-pool seed in 4,000 that stalled for over 20 s. An earlier attempt was dropped because no
test showed its effect. `FullSubstitute` now does: without the rule, no request completes in 10 s. The server still must be free of a
present problem, and waits 2 s, so one that fails again cannot return in a tight loop.

With every run on a full pool, 3,999 of 4,000 seeds then passed. In seed 378 every server was up, and one that had had a slow device
granted 3 credits a second for 15 s.

## Between a third and half of the speed

Two [selfish-tenant](selfish-tenants.md) runs broke P3 and P5 with a server that stayed. Traces of its reports showed that both guesses about the
cause had been wrong or incomplete.

| Run | Guess | Trace |
| --- | --- | --- |
| a CPU at 1% beside `HugeWrites` or `OneSector` | The tenant makes the server hot, which exempts it. | It was not hot. It served 1,430 to 1,550 units/s, and the threshold is a third of 4,000. Its peers waited for its writes, so they never reached twice its rate. |
| a device at 30% beside `ManyLightDisks` | The threshold of a sixth is too low. | All four rates were low enough. But the probe is a due job, and waited 16 to 210 ms while the overdue jobs waited for seconds. |

The kind is a server between a third and half of its speed, in any resource, whose writes no longer fit. Three new failures in the matrix confirmed
it: a link at 37% stalled the writers for 13.3 s, and beside `HugeWrites` it left the reserved disks 32%.

| Option | Verdict |
| --- | --- |
| Lower the factor of 3 to 2 for all | Rejected on paper. A mixed workload can cost as much as two pure ones, which leaves no margin for a machine that is 1.5 times slower. |
| Add one probe per latency to the peers' present rates | Rejected on paper. At 19,000 units/s and round trips of 2 ms it adds 3%. |
| Count the backlog as lateness everywhere | Rejected on paper. One reserved disk can hold a server's budget at its floor, which gives a backlog and a low throughput. |
| **A factor of 2, with evidence from the resource itself** | Chosen: the capacity estimate for a device, the CPU time for the same load, and for a link a standing queue after the reads have left. |

| Longest stall; worst reserved window | Before | After |
| --- | --- | --- |
| `ManyLightDisks`, device at 30% | 15.1 s; 100% | 7.2 s; 100% |
| `ManyLightDisks`, link at 37% | 13.3 s; 100% | 8.5 s; 100% |
| `HugeWrites`, CPU at 1% | 5.0 s; 54% | 2.0 s; 100% |
| `OneSector`, CPU at 1% | 6.4 s; 37% | 3.5 s; 100% |
| `HugeWrites`, link at 37% | 2.9 s; 32% | 2.2 s; 100% |

The CPU's rule at first required under half of the expected units too. A CPU at 1.4% served just about half, stayed beside `OneSector`, and left the other disks 24%.
Four times the CPU time in a saturated loop now suffices.

The link's rule at first required a backlog or a probe of 100 ms. Beside two other reserved tenants the queue stayed at 63 to 120 ms, and the other disks got 68 and 85%.
More than the 50 ms that the budget allows now counts, because only due work can cause it.

The link's stall was 9.5 s while the backlog was measured in the device's time, and not at the rate of the budget.

Shedding had reacted in 3 s and ended in 8 s, and the eviction's tests had allowed 6 and 15 s. The old bounds hold again. The device's rule needs 1.5 s
instead of 2.5 s, because its estimate is already the median of a second. An evicted server measured its device only every 5 s, and now does so every second.

## A device at 1% on processes

`stuck-device.toml` missed its 2.5 s in two of three runs. In a traced run the server asked for its eviction only after 2.9 s, and the stall was 4.1 s. The estimate had
fallen long before, but it counted only if the probe's write was slow too. That probe waited behind the due jobs for 2.3 s, so its last service time was from before the
fault. The oldest job in progress now counts as well. It stays out of the lateness, where one long compaction step would do harm. The estimate needs five slow samples,
which one pause cannot give, so the confirmation fell from four rounds to two.

The reserved disks now stall for 1.2 to 1.4 s instead of 3.2 s, and the simulator's bound for this fault is 2.5 s instead of 10 s (1.4 s measured). The backups' stall was 2.0,
**2.8** and 1.9 s in three runs, and 2.5, 2.4 and **2.9 s** for the scenario's stuck device, at a load average of 80 on 32 cores. The rest of it comes after the eviction, when they share the surplus with the rebuild and the reserved disks' arrears.

## Shallow queues

A change of the random stream left the probes of a device with throttled writes at 59 to 119 ms, and the server stayed while a disk got a quarter of its reservation. At
250 units/s, the 16 requests of a VM can never make a probe take 100 ms, and they do not fill the device's window, so the capacity estimate stays too. A queue inside the
device now counts like lateness: 25 ms, 16 times the peers' service time, and four requests by Little's law. At depth 16 the probe alone showed only 8 to 22 ms, because it does not wait for the log's
commit, so the mean service time of the clients' jobs counts too.

## A slow link that delays the heartbeats

With another random stream, the queue of a link at 20% passed the failure timeout before the comparison had confirmed anything. That was an ordinary eviction, so the server
returned after 2 s and again after 4 s, and 336 windows were missed. The server now remembers that requests still arrived in two rounds while its probe waited in the network,
which a partition or a pause cannot cause, and then returns as after an eviction for slowness. The probe's latency alone would also have delayed every return from a partition.

## Open

- A slow server stays while another's groups are rebuilt, and slows that rebuild: 500 s for 64 MiB with a device at 3% of 2,000 units/s.
- If all networks or CPUs slow down threefold together and one server has the whole queue, that one is evicted until its next trial.
- A slow server that returns because a group needs it also takes its other groups back. In the audit, a process at 3% of a core
  returned 0.7 s after its eviction, when a partner stopped, and a request took 10.7 s (one run on an overloaded machine).
- An idle server cannot prove the speed of its link under load. A round trip near its shortest counts as recovery.
