# Where the time goes at full size

## The question

`scenarios/local-fleet.toml` uses all 32 cores of one machine at a tenth of the target's rate, so its misses say only that the machine is full.
It cannot say what limits 1.2 million units/s when every server has cores of its own: the servers' logic threads, the agents, the network, or waiting for the slowest server.
That decides what to speed up first. 96 server machines of 4 cores carried 520,000 units/s with 0.2.1, so the smallest pool that might carry the target has 96 of 8 cores,
and 100 such machines for the 400 agents and their load generators.

## Method

`scenarios/dunvale.toml` (400 hosts, 12,000 disks, 89% reserved) ran through `scenarios/machines/run-scenario` at commit f2b0da5, with TLS and default settings, once at the full 1.2 million device units/s and once at 576,000.
The reserved disks had vhost-user's depth of 64, because a round trip takes 3 ms or more. server-1 was killed at 42 s; no other fault was injected. No machine was left out.
The machines are virtual, and their network is a tunnel that runs on their own cores. `report_time.py` made the tables from samples once a second, so times are late by up to 1.5 s.

**The limit** is the lower of the modelled devices (1.2 million) and plain TCP in the same pattern on the same machines. `flowdisk-tcp-probe` carried **2.3 million** transfers/s from 400 clients, one outstanding per pair.
The servers were unequal: 9,300 for the slowest, 15,600 for the tenth slowest, 24,300 for the median. Writes cannot avoid a server, so a pool that spreads everything evenly is bound to 96 x 9,300 = 890,000.

## The table, at f2b0da5

| | Full rate | Half rate | Limit at the full rate |
| --- | --- | --- | --- |
| device units/s in the storm | 937,000 (78.5%) | 536,000 (93.5%) | 1,200,000: we are at 1.28 times the least time |
| reservation windows met | **28.0%** | **85.4%** | 100% |
| P1, P2, P4; longest stall | held; 9.45 s | held; 8.35 s | |
| runs of missed windows with an event | 550 of 550 | 217 of 217 | |
| evictions of running servers | 4, for 7 to 20 s each | 1, for 11 s | |
| *Seconds until half, 90% and the last had finished* | | | |
| servers are up and measured | 5.2, 5.2, 5.2 | 2.8, 4.0, 4.0 | not counted; the machines' own starts differ by seconds |
| hosts are connected | 6.5, 6.5, 6.5 | 5.3, 5.3, 5.3 | |
| a machine's 120 disks are attached | 12.9, 13.8, 13.9 | 9.0, 9.2, 9.3 | about 2: at least 48,000 etcd keys in transactions of 128, at 5 ms each (computed) |
| a server has rebuilt its part of server-1 | 2.6, 10.0, 24.3 | 4.8, 8.8, 19.8 | 2.9: 329 MB to 32 servers at their floor of 3.5% (computed) |
| a host has drained and read back | 5.1, 5.2, 15.2 | 5.6, 5.8, 6.2 | |
| *Single requests in the agent, p50 and p99 in ms* | | | |
| read | 7.8, 57 | 6.3, 47 | 3: one round trip |
| write | 20.7, 626 | 17.0, 140 | 4: one round trip and one flush |
| mean read: in the host, the network, the server | 2.0, 7.6, 5.1 | 1.6, 4.9, 8.9 | |
| mean write: in the host, the network, the server | 12.6, 15.7, 35.4 | 12.6, 7.9, 16.8 | |
| a settlement disk's client; a payment disk's, from its schedule | 16, 460; 7,050, 26,400 | 29, 99; 14, 10,200 | |

Cores of 8, per machine, from 22 to 42 s at the full rate. "Other" is the tunnel and the kernel's packet processing.

| | flowdisk computes | flowdisk in the kernel | Load generator | Other | Stolen by the hypervisor | Idle | Logic threads run | Drive busy | MB/s sent |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the most idle 90% of the servers | 0.44 | 0.32 | | 1.97 | 1.00 | 4.25 | 0.69 | 86% | 45 |
| the other 9 | 0.36 | 0.27 | | 1.28 | **3.42** | 2.65 | 0.47 | 76% | 35 |
| the most idle 90% of the host machines, with 4 agents each | 0.52 | 0.41 | 0.41 | 1.18 | 1.22 | 4.22 | 0.92 | 3% | 42 |
| the other 10 | 0.34 | 0.38 | 0.40 | 0.57 | **4.39** | 1.91 | 0.71 | 18% | 29 |

## Why the last were last

**The machines mostly waited, and they waited for the same few servers.** A server's write latency follows its stolen time (rank correlation 0.82 and 0.71).

| Rank by write latency, of 96 | Units/s | In the network, ms | In the server, ms | Cores stolen, of 8 |
| --- | --- | --- | --- | --- |
| median | 10,581 | 7.0 | 7.7 | 1.1 |
| 87th | 5,192 | 14.7 | 26.8 | 2.5 |
| 94th | 1,228 | 59.9 | 263 | 3.9 |
| 95th | 3,021 | 81.5 | 308 | 3.9 |
| 96th | 5,760 | 67.2 | 332 | 3.7 |

- Every disk writes to every server. A disk of 2,000 IOPS with 64 in flight can afford a mean of 32 ms. Three servers at 380 ms get 6% of the writes, which alone adds 22 ms to the mean write.
- The hosts' own machines matter less. At the full rate, the quarter with the least stolen time met 28% of their windows before the kill, and the worst tenth 14%. At half the rate, 90% and 61%.
- Eviction did not help. One server is out at a time, it returns after 7 to 20 s, and two of the three slowest were never evicted. The last three of the rebuild's row are servers that had been evicted, and were catching up.
- Most events name the cause `failover` (4,627 of 5,487), because some group is always degraded. The true cause was a slow server.

## What follows

1. **The tail first.** Several slow servers must be out of the write path at once, without a rebuild, chosen by their latency against their peers'. Hedged reads cover the rest.
2. **Then less work per request.** A server spends 77 us of CPU time per unit and an agent about 130 us, against 17 to 26 us for a saturated server in the prototype: each request is a wakeup and a packet.
   The server's logic thread is 69% busy at 10,000 units/s, which queues, and the tunnel costs 2.6 times as much as the server, in proportion to the packets.
3. A server's drive is 86% busy with small flushes at either rate, so a write waits for the commit before its own.

A wrong guess: `reservation_scale` fell to 0.55, which looked like a controller that throttled everyone. It only describes the unmet flows.
Another: the first report showed 1.5 cores of each host "on disk". The kernel counts a wait in io_uring as iowait.

## The second question

Leaves of slow servers, ordered replies and the buffer pool have been built since, against simulated slow servers and on one machine. Only these machines have the real tail: a hypervisor that takes up to half of a server's time, in bursts.
Do the leaves remove it? The old and new builds must alternate on the same machines, because another set has other slow ones.

## The table again, at 0673f936

The runs came in this order, on a second set of machines: the new build at the full rate, f2b0da5 at the full rate, the new build at half of it. Each is one run, and plain TCP was not measured again.

| | New, full rate | f2b0da5, full rate | New, half rate |
| --- | --- | --- | --- |
| device units/s in the storm, of 1,200,000 or 576,000 | **829,000 (69.5%)** | 960,000 (80.4%) | 509,000 (88.8%) |
| times the least time | 1.44 | 1.24 | 1.13 |
| reservation windows met | **24.0%** | 28.6% | 70.1% |
| P1, P2, P4 | held | held | held |
| longest stall; that of a reserved disk after the kill | **10.03 s**; 4.2 s | 7.7 s; 3.0 s | **15.2 s**, in the prefill; 5.5 s |
| runs of missed windows with an event | 468 of 468 | 723 of 723 | **316 of 317** |
| leaves or evictions of running servers | 12 | 4 | 5 |
| *Seconds until half, 90% and the last had finished* | | | |
| servers are up and measured | 4.0, 4.0, 5.8 | 3.2, 4.7, 4.7 | 2.9, 2.9, 2.9 |
| hosts are connected | 5.8, 8.8, 8.8 | 6.1, 6.1, 6.1 | 4.6, 4.6, 4.6 |
| a machine's disks are attached | 18.8, 19.1, 19.3 | 12.5, 12.7, 12.9 | 12.0, 12.9, 13.1 |
| a server's last rebuild or catch-up, from the kill | 26, 45, over 45 | 6.3, 20, 24 | 20, 21, 21 |
| a host has drained and read back | 6.2, 6.4, 8.4 | 6.1, 6.4, 6.7 | 5.8, 6.1, 6.9 |
| *Single requests in the agent, in ms* | | | |
| read; write, p50 and p99 | 10.7, 104; 29.9, 749 | 12.6, 74; 29.1, 386 | 11.4, 69; 26.9, 262 |
| mean write: in the host, the network, the server | 15.0, 23.1, 34.1 | 9.1, 18.8, 29.7 | 13.7, 14.9, 21.3 |
| *Cores of 8: flowdisk computes, flowdisk in the kernel, other, stolen, idle* | | | |
| the most idle 90% of the servers | 0.50, 0.34, 1.79, 1.41, 3.95 | 0.52, 0.37, 1.96, 1.11, 4.02 | 0.38, 0.30, 1.64, 1.27, 4.40 |
| the other servers | 0.42, 0.31, 1.26, 3.26, 2.75 | 0.41, 0.31, 1.28, 3.31, 2.67 | 0.27, 0.24, 1.05, 3.58, 2.86 |
| the most idle 90% of the host machines | 0.54, 0.42, 1.11, 1.44, 4.03 | 0.60, 0.46, 1.22, 1.36, 3.86 | 0.34, 0.31, 0.96, 1.69, 4.40 |
| the servers' drives are busy | 81% | 84% | 84% |

**The answer is no:** the leaves did not remove the tail, although the simulator's slow servers had gone from 89% to 100% of the windows. They find the right servers: those with the most stolen time.
But most of those return within 5 to 12 s, still slow, and the pool is never without a catch-up.

The first reading of this table was that the new build is worse. The pair cannot rank them: a burst of stolen time fell before the scored storm in one run, and inside it in the other.
From 10 to 60 s, at equal stolen time, the new build carried 855,000 units/s and the old one 893,000. [Leaves at full size](leaves-at-full-size.md) examines the record.

**What stands in the way** is still the wait for a few servers, and now the cost of moving them in and out. The speed work did not show here: a server uses the same 0.85 cores. Probably its savings need a saturated loop, and this one sleeps between requests.

## The third question

The tables say which servers are slow, but not what their threads wait for. One machine has no tunnel and no stolen time, so it cannot show that. Three things need an answer before the next run at full size:

1. What does a server's logic thread spend 69 us per unit on, and does that or the tunnel limit the slow ones?
2. Does a measurement before the run predict the slow machines well enough to leave them out?
3. Do the other faults of the main job (the leader, the paths, a coordinator, a power loss) hold on separate machines?

A quarter of the pool answers them: 24 servers at the target's rate for each, with all 400 hosts and 12,000 disks on 25 machines.

## A quarter of the pool, at 3b422945

27 server machines with devices of 12,500 units/s carried the load of 24: 300,000 units/s, of which 89% were reserved, at a depth of 128. The leader was killed at 22 s, 48 hosts lost their paths from 33 to 59 s, a coordinator was killed at 40 s, and a server lost power at 49 s.
One run: P1 to P4 held, with a longest stall of 9.3 s. **50.0%** of the windows were met, at 262,000 units/s, and each of the 210 runs of misses had an event. Reserved disks stalled for 0.6 s after the paths' loss, 1.9 s after the coordinator's, and 3.8 s after the server's.

**A slow machine is one that gets about 1.4 of its 8 cores,** whatever it asks for. A server at 10,500 units/s asks for 2.7:

| Of a quiet server machine, from `perf` | Cores |
| --- | --- |
| the logic thread: kernel, our code, the C library, TLS | 0.32, 0.29, 0.12, 0.11 |
| socket and storage threads | 0.22 |
| the tunnel and its kernel workers | about 0.85 |
| the kernel's workers for the virtual drive, which is 83% busy at any rate | about 0.5 |

So the total CPU time per unit limits the slow servers, and most of it is not ours. They steadily deliver 3,000 to 6,000 units/s, and their capacity estimates say so.
Plain TCP, without a drive, carried 4,600 to 8,400 transfers/s on 9 of the 27, and 13,200 to 19,400 on the others. **An even spread of the target's 12,500 is beyond these machines.**

**They cannot be left out in advance.** The stolen time of the 52 large machines correlates with its own by 0.9 after 10 s, 0.7 after 40 s, and 0.3 after three minutes. A probe 50 s before the load predicted it with 0.33.
At any time about a quarter of them lose three cores or more, which is more than the tenth that may be on leave.

Two settings were tried on a third of the servers each, in two further runs with the thirds exchanged: polling for 2 ms, and offloading sockets from 30% of utilization instead of 80%. The median write took 31 and 32 ms with polling,
47 and 28 ms with early offloading, and 35 and 27 ms with neither. It followed each third's stolen time, so neither was adopted.

Both of those runs broke P3 in the prefill, when 6,700 disks write at once: the longest stall was 20.6 s in the first. The second is no evidence, because a mistake in its preparation had left the servers' file systems nearly full.
The servers said so at their start, and guests got `ENOSPC`.

## The fourth question

A slow server can now give up a part of its groups, a return copies only the fences that differ, and a small commit waits for one write. The quarter of the pool had too few servers to show what several leaves at once cost,
and the main job's faults have never run together at full size. Two runs on 100 servers and 100 host machines answer that: one at the target's 1.2 million units/s, and one at 400,000,
which is about what the slowest machines carry. Does every promise hold at the lower rate?

## The table at 7697a3b1, with all faults

The quarter of the pool had shown that 100 servers cannot carry the target, so these runs had 136, with 100 host machines and 14 coordinators of 4 cores. The reserved disks had a depth of 128, which is QEMU's default for a vhost-user queue. No machine was left out.
The leader was killed at 22 s, 40 hosts lost their paths from about 31 to 58 s, a coordinator was killed at 40 s, and a server lost power at 48 s. Each column is one run.

**The first column is not like the earlier tables.** It has their load, but 40 more servers and twice the depth, so the reservations are 63% of its devices' nominal rate. No older build ran on these machines, and so the gain is not attributed.

| | The target's load | A third of it, on slower devices | Limit, for the target |
| --- | --- | --- | --- |
| devices; reserved share of them | 136 x 12,500; 63% | 136 x 3,000; 89% | |
| device units/s in the storm | **1,160,000** (96.7% of the target) | 380,000 (93.5%) | 1,200,000: we are at 1.03 times the least time |
| reservation windows met | **89.2%** | **84.3%** | 100% |
| P1 to P4; longest stall | held; 7.5 s | held; 8.2 s | |
| reserved disks' stall: paths; coordinator; power loss | 1.7; 1.4; 2.2 s | 0.95; 0.39; 0.78 s | |
| runs of missed windows with an event | 351 of 351 | 99 of 99 | |
| servers with a part of their groups; wholly out, at most | 7; 2 | 1; 0 | |
| *Seconds until half, 90% and the last had finished* | | | |
| servers are up and measured | 3.2, 3.2, 4.7 | 8.0, 8.0, 9.4 | the machines' own starts differ by seconds |
| hosts are connected | 4.7, 4.7, 4.7 | 9.4, 9.4, 9.4 | |
| a machine's 120 disks are attached | 12.7, 12.9, 13.0 | 10.2, 10.8, 10.9 | about 2 (computed above) |
| a host has drained and read back | 4.2, 4.3, 5.5 | 6.1, 6.3, 7.1 | |
| *Single requests, p50 and p99 in ms* | | | |
| read; write, in the agent | 7.0, 78; 17, 149 | 5.7, 89; 13, 165 | 3; 4 |
| mean write: in the host, the network, the server | 4.1, 12.4, 21.4 | 3.1, 8.7, 24.1 | |
| a payment disk's client, from its schedule | 11, 11,600 | 10, 12,700 | |
| *Cores of 8, from 22 to 33 s: flowdisk computes, flowdisk in the kernel, other, stolen, idle* | | | |
| the most idle 90% of the servers | 0.47, 0.32, 1.97, 0.73, 4.47 | 0.28, 0.22, 1.36, 0.70, 5.43 | |
| the other servers | 0.37, 0.29, 1.37, 3.26, 2.70 | 0.21, 0.21, 1.13, 3.62, 2.82 | |
| the most idle 90% of the host machines | 0.68, 0.51, 1.28, 0.87, 4.16 | 0.27, 0.22, 0.80, 0.64, 5.91 | |
| the other host machines | 0.56, 0.49, 0.70, 3.87, 1.96 | 0.28, 0.30, 0.68, 3.90, 2.62 | |
| the servers' drives are busy; MB/s that a server sends | 82%; 39 | 79%; 13 | |

**The lower rate did not hold P5 either.** These are the windows that end after 15 s, exempt ones included, by their host:

| Host | Share of the windows | Met, at the target | Met, at a third |
| --- | --- | --- | --- |
| under 2 cores stolen: closed loops | 6 to 7% | **100%** | **100%** |
| under 2 cores stolen: paced disks | 62 to 63% | 94.8% | 87.0% |
| 2 to 3 cores stolen | 7 to 12% | 86.7% | 90.4% |
| over 3 cores stolen | 9% | 46.9% | 44.0% |
| redirected | 12 to 14% | 59.8% | 66.9% |

- **A starved host misses at any rate.** Its agents and its load generator share what the hypervisor leaves.
- **On quiet hosts, only paced disks miss, and a few of them for the whole run.** At a third of the rate, three disks on hosts with under 0.8 cores stolen stayed near 70% for 50 s, while most met every window.
  Besides their pacing, they differ from the closed loops by their Zipf skew. The likely cause is a hot stripe on a slow server: three servers took 64 to 133 ms per write, and overlapping reads and writes wait for each other.
  That is inferred, not isolated. Only one server gave up groups in that run, because the slow ones still carried their 3,000 units/s: a leave follows lost capacity, and this needs one for latency.
- Two fifths of that run's events name `queue_depth`, and advise raising a depth of 128. That is not their true cause.
- The 14 coordinators were as noisy as the other machines, and the redirected hosts were not examined further.

**What stands in the way** is now latency on a few slow servers, for disks with hot blocks, and the hosts' own stolen time.

## The fifth question

Does the saturated throughput grow with the number of servers, and is it higher than 0.2.1's? On one machine, more servers only share the same cores.
96 server machines and 80 host machines of 4 cores answer it: `scenarios/machines/throughput.toml` with 16, 48 and 96 of the servers, three times, each build in turn.

## Throughput against the number of servers, at 953cf9a1

Each of 400 hosts had one greedy disk with 64 requests of 8 KiB in flight, 30% of them writes, and four disks reserved 500 IOPS. The storm was scored for 10 s, after a warm-up of 3 s. The smaller pools used the first of the same machines.

| Servers | Device units/s, in thousands | 0.2.1 | Windows met, % | 0.2.1 | Longest stall, s | 0.2.1 | Ready, s | 0.2.1 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 220, 169, 209 | 267, 101, 113 | 100, 100, 100 | 100, 77, 72 | 2.6 | 7.8 | 4, 4, 6 | 6, 6, 4 |
| 48 | 504, 289, 243 | 328, 365, 323 | 100, **85**, **81** | 99, 100, 100 | 5.4 | 7.4 | 6, 7, 6 | 4, 8, 7 |
| 96 | 738, 820, 538 | 468, 615, 406 | 100, 100, **82** | 100, 100, 90 | 4.3 | 7.5 | 5, 5, 6 | 22, 24, 24 |

**It does not grow in proportion:** six times the servers give 3.5 times the median, and 4.1 times for 0.2.1. At 96 servers the new build won each pair, by 1.3 to 1.6 times. At 16 and 48 the ranges overlap, and it lost three of the six pairs.
P1 to P3 held in all 18 runs.

The slowest run with 48 servers shows the limit. Four servers lost 2.1 of their 4 cores to the hypervisor, and three of those with the slowest writes served 1,700 to 2,100 units/s, against a median of 5,000.
The others were 41% idle. A closed loop that writes to every server fills its queue with the requests for the slowest ones: the median request took 20 ms, and the slowest 1% over 3 s.
The slowest server had given up half of its groups by the end, but a run of 13 s is too short to show what leaves gain. A larger pool more often contains such a machine.

## The sixth question

[Overlapping requests now execute together](QOS-34-late-server-and-hot-blocks.md), and [hosts leave a slow coordinator](slow-coordinators.md). Both causes were inferred from the machines and fixed in the simulator.
Were they the true ones? Only these machines have the stolen time that showed them. A quarter of the pool answers it, with 34 servers of 3,000 units/s and both builds in turn.
If so, one run at full size shows what the main job gets.

## A quarter of the pool, at 7fa8df56

34 servers with devices of 3,000 units/s served 100 hosts on 25 machines, at 89% reserved and a depth of 128, for 50 s without a fault. The builds alternated twice. No host was redirected, so this says nothing about coordinators.

| | 7fa8df56 | 953cf9a1 |
| --- | --- | --- |
| windows met | **99.0 and 100%** | 93.1 and 98.0% |
| of paced disks on hosts with under 2 of 8 cores stolen | **100 and 100%** | 96.1 and 98.5% |
| of paced disks on hosts with over 3 cores stolen | 89 and 100% | 65 and 69% |
| the payment disks' p99, from their schedule | 680 and 70 ms | 2,604 and 1,617 ms |
| utilization | 95.5 and 95.5% | 94.5 and 95.6% |
| servers with over 2 cores stolen | 5 and 8 | 4 and 4 |

P1 to P4 held in each run, and every miss had an event. **The misses on quiet hosts are gone,** as the simulator had predicted for hot blocks. The new build also has cheaper TLS and earlier leaves, so the gain is not that one change's alone.

**That gain is not in the release.** The order of 7fa8df56 broke a promise about reads across an agent's restart, and was [undone for reads](QOS-34-late-server-and-hot-blocks.md).

## The table at 06718d13

The main job ran once more, as in the first column of the table at 7697a3b1: the target's load on 136 servers, with the same faults. The build had the source of 06718d13.
**These machines were much noisier,** and no older build ran on them, so the two runs do not rank the builds.

| One run each | 06718d13 | 7697a3b1 | Limit |
| --- | --- | --- | --- |
| servers that lost over 2 of their 8 cores | 44 | 15 | |
| windows on hosts that lost over 2 cores | 42% | 22% | |
| device units/s in the storm | **1,094,000** | 1,160,000 | 1,200,000: we are at 1.10 times the least time |
| reservation windows met | **73.7%** | 89.2% | 100% |
| P1 to P4; longest stall | held; 7.8 s | held; 7.5 s | |
| reserved disks' stall: paths; coordinator; power loss | 2.4; 0.7; 2.2 s | 1.7; 1.4; 2.2 s | |
| runs of missed windows with an event | 593 of 593 | 351 of 351 | |
| *Seconds until half, 90% and the last had finished* | | | |
| servers are up and measured | 5.3, 5.3, 6.8 | 3.2, 3.2, 4.7 | |
| a machine's 120 disks are attached | **23.8, 24.4, 24.5**; not traced | 12.7, 12.9, 13.0 | about 2 |
| a host has drained and read back | 5.4, 5.6, 7.7 | 4.2, 4.3, 5.5 | |
| *Single requests, p50 and p99 in ms* | | | |
| read; write, in the agent | 18, 103; 39, 228 | 7.0, 78; 17, 149 | 3; 4 |
| mean write: in the host, the network, the server | 5.2, 25.2, 28.0 | 4.1, 12.4, 21.4 | |
| *Cores of 8: flowdisk computes, flowdisk in the kernel, other, stolen, idle* | | | |
| the most idle 90% of the servers | 0.39, 0.31, 1.85, 1.35, 4.08 | 0.47, 0.32, 1.97, 0.73, 4.47 | |
| the other servers | 0.33, 0.27, 1.33, 3.45, 2.62 | 0.37, 0.29, 1.37, 3.26, 2.70 | |
| the most idle 90% of the host machines | 0.56, 0.52, 1.26, 1.75, 3.39 | 0.68, 0.51, 1.28, 0.87, 4.16 | |
| *Windows met after 15 s, exempt ones included* | | | |
| under 2 cores stolen: closed loops; paced disks with hot blocks | 96.8; 81.4% | 96.8; 90.0% | |
| over 3 cores stolen: the same | 46; 11% | 73; 42% | |

The machines waited, and the last were those with the most stolen time: the three slowest servers lost 3.2 to 4.1 cores. Most events (3,333 of 4,593) now name `slow_server`, and 230 `queue_depth`.
The second run, at a third of the load, gave no result. An etcd member of the first pool had probably survived, because `nodes kill` stopped at the dead leader; the pool waited for it, and the machines were given back before the run's end.

**What stands in the way:** a third of these servers are slow at once, and only a tenth may leave. Beside them, a hot block's reads and writes run in turn. The build that ran them together met 2 to 6 points more on the quarter of the pool, with its other changes.
Running them together needs a stored copy of each passed read that survives an agent's restart, a failed earlier write and a migration. No scheduler helps a host that loses half of its CPU time.

## The seventh question

The next changes are a judgement of servers by their latency, and less work per request. Both need facts that only these machines have: how a server's write latency follows its stolen time from second to second,
and how many packets and device writes a request costs beside a tunnel and a virtual drive. An eighth of the pool gives them, with 7697a3b1, 278259cf and 6324e461 in turn.

## An eighth of the pool, at 6324e461

`scenarios/machines/dunvale-unequal.toml` ran on 18 servers, with 52 hosts on 13 machines and no fault, once for each build and in this order. **This set was quiet:** two servers lost over a quarter of their CPU time.

| | 6324e461 | 278259cf | 7697a3b1 | Limit |
| --- | --- | --- | --- | --- |
| windows met: all; on hosts that lost under a quarter | 99.65; 99.63% | 96.55; 99.97% | 96.50; 99.49% | 100% |
| device units/s in the storm | 199,000 | 173,000 | 169,000 | 225,000 |
| P1 to P4; longest stall | held; 3.8 s | held; 6.0 s | held; 7.2 s | |
| runs of missed windows with an event | 7 of 7 | **19 of 21** | 25 of 25 | |
| disks attached: half, 90%, the last, s | 2.1, 2.2, 2.5 | 6.9, 7.2, 7.3 | 3.9, 4.0, 4.0 | |
| read; write in the agent, p50 and p99 in ms | 4.7, 66; 11, 310 | 4.7, 73; 12, 207 | 4.1, 64; 10, 169 | 3; 4 |
| *Cores of 8: flowdisk computes, flowdisk in the kernel, other, stolen, idle* | | | | |
| the most idle 90% of the servers | 0.37, 0.33, 1.66, 0.79, 4.56 | 0.37, 0.33, 1.64, 0.82, 4.55 | 0.48, 0.34, 1.61, 0.68, 4.59 | |
| the most idle 90% of the host machines | 0.50, 0.51, 1.27, 0.86, 4.02 | 0.49, 0.50, 1.23, 1.04, 3.89 | 0.73, 0.54, 1.18, 0.96, 3.73 | |

- **A server's latency follows its stolen time, and only partly its load.** A write takes 9 to 15 ms on a healthy server, 24 ms at 2.5 stolen cores, and 40 to 165 ms at 3.4 to 4.5. The worst server took 55 ms under the idle load already.
  It gave up half of its groups only 8 s after the load had risen, and still took 50 to 60 ms then. The first column's misses are in those seconds.
- The other two columns missed mostly on one host machine, whose agents needed half as much CPU time again for each request. Their events mostly name `queue_depth`, which is not the true cause.
- A server at 11,000 units/s receives 13,400 packets a second and sends 12,100. Its drive does 7,400 reads, 1,400 writes and 730 flushes. flowdisk takes 0.7 cores of the machine's 2.4.

## The eighth question

Servers now leave by their write latency, as many as the others' capacity allows, and a loop that loses its CPU time batches its events. The simulator and one machine only imitate stolen time, and have no tunnel.
Do these changes help beside the real one, and do they hold with the main job's faults? A quarter of the pool answers that while they can still be changed.

## A quarter of the pool, with the first versions

34 servers served 100 hosts on 25 machines. The leader was killed at 22 s, 12 hosts lost their paths from 30 to 57 s, one of four coordinators was killed at 40 s, and a server at 48 s.
The new build was a merge of the unfinished changes. In its second run, every other server had `io_threads = 0`. **This set was quiet too, so it shows no gain in the windows.**

| In this order | New | 278259cf | New |
| --- | --- | --- | --- |
| servers that lost over a quarter of their CPU time | 1 | 5 | 1 |
| windows met: all; on hosts that lost under a quarter | 99.82; 100% | 99.54; 100% | 99.89; 100% |
| device units/s in the storm, of 421,000 | 323,000 | 320,000 | 353,000 |
| P1 to P4, and an event for each miss; longest stall | held; 7.2 s | held; 7.0 s | held; 5.5 s |
| running servers that left all of their groups | 2, for 13 and 14 s | 0 | 2, for 14 and 19 s |
| median write in the agent, ms | 12.5 | 16.7 | 13.9 |
| cores of a server: flowdisk; other; its drive is busy | 0.69; 1.65; 70% | 0.72; 1.76; 84% | 0.70; 1.69; 70% |
| cores of four agents | 0.95 | 1.02 | 0.99 |

Without I/O threads, servers that lost over two cores took 21.9 ms for a write, against 18.8 ms with them, so the default stays.

## The ninth question

Was the fall from 89.2% at 7697a3b1 to 73.7% at the release a regression, and what do the finished changes gain? Only builds that alternate on the same machines can say, so each of the three runs three times on a quarter of the pool, with the faults above.
Then the main job runs at full size, because the share of slow machines has been larger there.

## Three builds on a quarter of the pool

The same pool and faults as in the previous table, on other machines. The order was A B C, B C A, C A B, and each cell lists a build's runs in their order. A had no cap on the machines that are wholly out.

| | A: 2763506c | B: 278259cf | C: 7697a3b1 |
| --- | --- | --- | --- |
| servers that lost over a quarter of their CPU time, of 34 | 3, 1, 1 | 3, 3, 0 | 3, 2, 1 |
| windows met, % | 100, **99.98**, 100 | 100, **96.76**, 100 | **99.77, 99.93, 97.86** |
| on hosts that lost under a quarter, % | 100, 100, 100 | 100, **97.08**, 100 | **99.77, 99.94, 98.05** |
| windows met within the exemptions, % | 93.9, 96.8, 96.1 | 96.9, 90.3, 98.2 | 92.1, 98.7, 93.6 |
| thousands of device units/s, of 421 | 334, 365, 390 | 364, 311, 388 | 327, 371, 341 |
| longest stall, s; P1 to P4 held in each run | 7.1, 4.8, 3.1 | 6.8, 7.0, 3.4 | 7.1, 3.7, 7.0 |
| runs of misses without an event | none of 53 | none of 125 | **1** of 82 |
| median write in the agent, ms | 10.9, 9.8, 8.9 | 11.4, 13.0, 9.9 | 12.9, 12.0, 9.7 |
| the payment disks' p99, from their schedule, ms | 680, 262, 299 | 371, 1,842, 93 | 3,305, 81, 882 |
| cores of a server's process | 0.71, 0.73, 0.74 | 0.73, 0.72, 0.74 | 0.87, 0.93, 0.89 |
| cores of four agents | 1.02, 1.05, 1.05 | 1.07, 1.04, 1.06 | 1.34, 1.40, 1.34 |
| 3,000 disks created and attached, s | 3.0, 2.3, 2.1 | 2.5, 2.8, 2.3 | 2.0, 2.4, 1.9 |

- **The fall from 89.2 to 73.7% shows no regression here.** The release and 7697a3b1 each had one bad run, and the release takes a fifth less CPU time. But these machines had at most a tenth of slow servers, where the run with 73.7% had a third.
- The new build had no bad run. Three runs cannot show that it never has one, and its CPU time is the release's.

### Why attaching took 24 s

The manager commits 40 disks in each etcd transaction, one transaction at a time, so creating and attaching 12,000 disks is 600 round trips to etcd. In the table above each took 13 to 20 ms, in every build, which gives 8 to 12 s at full size.
On the eighth of the pool, the release's took 83 ms, while the busiest control machine lost 2.3 of its 4 cores; the two other builds took 22 and 40 ms, at 1.0 and 1.7 stolen cores. So 24 s are 40 ms for each transaction, which a slow etcd member explains.
The record of that run was not kept, so its control machines could not be checked. Nothing was changed.

## The table at 984c67e4

The main job with all of its faults, on 136 servers, 100 host machines and 14 coordinators. The release ran first, and the new build two minutes later on the same machines. **Few of them were slow.**

| One run each | 984c67e4 | 278259cf | Limit |
| --- | --- | --- | --- |
| servers; host machines that lost over a quarter of their CPU time | 5; 3 | 7; 6 | |
| device units/s in the storm | **1,239,000** | 1,193,000 | the target: 1,200,000 |
| windows met: all; on hosts that lost under a quarter | **98.82; 99.65%** | 96.22; 97.86% | 100% |
| on hosts that lost 25 to 37.5%; more | 73%; none | 92; 28% | |
| P1 to P4; longest stall | held; 9.06 s | held; 8.90 s | |
| reserved disks' stall: paths; coordinator; power loss | 0.9; 0.4; 1.1 s | 0.7; 0.3; 1.8 s | |
| runs of missed windows with an event | **109 of 110** | 159 of 159 | |
| running servers that left all of their groups | 5 times | never | |
| *Seconds until half, 90% and the last had finished* | | | |
| servers are up and measured | 3.3, 3.3, 4.9 | 3.4, 3.4, 4.8 | |
| a machine's 120 disks are attached | 8.4, 8.5, 8.6 | 9.9, 10.0, 10.6 | about 2 |
| a server's last rebuild or catch-up, from the power loss | 3.5, 5.9, 21 | 1.3, 3.5, 24 | |
| a host has drained and read back | 4.0, 4.2, 4.4 | 4.0, 4.1, 4.6 | |
| *Single requests, p50 and p99 in ms* | | | |
| read; write, in the agent | 5.2, 65; 9.6, 98 | 6.1, 71; 13.6, 116 | 3; 4 |
| mean write: in the host, the network, the server | 1.4, 8.7, 15.8 | 3.1, 10.3, 18.2 | |
| a payment disk's client, from its schedule | 6.1, 1,120 | 7.5, 6,190 | |
| mean write at the three slowest servers | 34 to 36 | 50 to 60 | |
| *Cores of 8: flowdisk computes, flowdisk in the kernel, other, stolen, idle* | | | |
| the most idle 90% of the servers | 0.42, 0.33, 1.90, 0.30, 5.01 | 0.42, 0.33, 2.05, 0.41, 4.76 | |
| the other servers | 0.36, 0.26, 1.65, 1.92, 3.81 | 0.35, 0.27, 1.65, 2.44, 3.28 | |
| the most idle 90% of the host machines | 0.55, 0.50, 1.48, 0.41, 4.55 | 0.55, 0.51, 1.43, 0.53, 4.46 | |
| the servers' drives are busy | 67% | 83% | |

The goal of 99% on quiet hosts was met, but this pair does not attribute it: the release had more stolen time. Four of the five disks with the worst windows were on one host machine.
The new build's run allowed 14 s instead of 25 for the read-back before it listed the events. Its miss without an event ended at 11 s, so that is not the cause.

A first run of the new build gave no result. The programs had not reached six machines, and a new pool waits for every server. The wait for its start time had no timeout, which cost the third run.

**What stands in the way:**

- **A third of slow servers was not available,** so only the [simulator](slow-third.md) shows that case: 90 to 96% of the windows on quiet hosts, against 56 to 90% before and the oracle's 100%.
  What remains there is hot blocks in groups whose two members are both slow, and the time until a leave. On processes, the same case got [worse than with the release](QOS-66-slow-third-on-processes.md).
- **The work per request did not fall on these machines.** A [server](server-cpu-at-fleet-rates.md) and an [agent](event-batching.md) spend about half of it on waking threads and on packets. Batches remove that only at the price of milliseconds.
- **A starved host misses whatever the servers do.**
