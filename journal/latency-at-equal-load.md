# A server's share follows its write latency at its own load

## Problem

[At full size](where-the-time-goes.md), every disk waited for servers that took 60 to 300 ms per write. A payment disk with hot blocks misses once a write and a read in its hottest group take about 70 ms (computed).
Seven rows of thresholds decided whether a server leaves, and each needed either 100 ms and less throughput than the peers', or very late timers. So these stayed, or left late:

| Server | Why it stayed |
| --- | --- |
| a device with writes of 60 ms ([QOS-55](QOS-55-device-with-slow-writes.md)), or 35 ms ([QOS-34](QOS-34-late-server-and-hot-blocks.md)) | Its throughput is normal, or with a hot stripe twice its peers'. |
| irregular pauses ([QOS-50](QOS-50-irregular-pauses.md)) | Each second was judged alone. |
| half of its CPU time (`slow-third`) | It asked 3.5 s after the load began, and then for one quarter every 2.5 s. |

On 18 real machines, a healthy server's probes took 7 ms. One that lost 3.4 to 4.5 of 8 cores took 55 ms per write at 600 units/s and 50 to 60 ms with half of its groups, and its loop ran for 20 to 50% of the time, against its peers' 70%.

## The rule

`LatencyComparison` replaces the two rows for large pools. Perseus (FAST '23) fits the peers' latency against their throughput. That fit cannot be extended to a hot server, whose queue grows without a bound at a load that no peer has.
So the latency is split, and each part counts only where the load cannot explain it:

- **Service** (the probe write and the wait for the loop) needs an unsaturated loop, and a load that the peers' devices would carry at twice their latency: their rate plus half a job per latency, as in a queue with random arrivals.
- **Queues** (the due jobs and the network) need less work than the peers', or late timers, as before. They count only where a leave is cheap.

The limit is twice the peers' mean and at least 32 ms. The confirmation is divided by the multiple of the limit, and the server asks for the limit over its latency as its share. A latency that does not depend on the load asks for nothing.
The five rows about capacity remain. They decide in small pools whether a saturated server is worth more than its absence, and they measure a degraded device's share.

## Steps

`flowdisk-sim-qos slow-third`, seed 1, one run each: the windows met on quiet hosts, in percent. The limit of the leaves was raised to half of the pool for these, without any other change of the committer. The oracle meets all.

| Judge | Closed loops | Uniform | Zipf |
| --- | --- | --- | --- |
| the latency rule, confirmed for 2.5 s, with the old steps | 89.6 | 87.6 | 72.2 |
| the confirmation divided by the multiple of the limit | 100 | 99.2 | 81.4 |
| that, and steps in proportion to the 2 s mean | 91.4 | 90.8 | 65.5 |
| that, and all groups at once | 93.5 | 95.0 | 73.7 |
| proportional steps, and 1.5 s instead of 2.5 | 100 | 99.3 | 76.7 |

These runs do not rank the steps. Their misses follow which server was the last to leave a group of two slow members: it stays as the only complete copy, gets all of the reads, and is saturated at 0 quarters.
The traces did show that nearly every slow server ended at 0 or 1 quarters, after three or four steps, because reads refill the CPU time that a step frees. The share therefore follows the latest two rounds, and not the lagging mean.
With that, and a committer that limits leaves by capacity, seeds 3 and 4 met 99.8, 96.3, 88.6% and 100, 99.6, 91.4%. A confirmation of 1.2 s gave 98.6, 96.8, 92.2% and 100, 98.9, 89.5%, so it stays at 2.5 s.

## Results

With the [committer's changes](slow-third.md), one run of each seed. **The goal of every window on quiet hosts is missed.**

| Seed | Closed loops | Uniform | Zipf | The same with a detection about three times as fast |
| --- | --- | --- | --- | --- |
| 1 | 100 | 99.6 | 88.7 | 100, 100, 91.9 |
| 2 | 98.7 | 95.8 | 89.1 | not run |
| 3 | 99.7 | 97.1 | 92.7 | 98.9, 97.8, 92.9 |
| 4 | 96.7 | 95.2 | 89.8 | 100, 99.1, 91.7 |

The last column counts a round with up to ten times the limit, and divides 0.6 s instead of 2.5. It gains at most 3.2 points for Zipf disks, and by its arithmetic one long pause would start a leave, so it was not kept.
Most of the remaining misses therefore do not come from the time of the detection.

`TenantEviction.NotByRandomWorkloads` ran six times with ten servers and twelve disks, at a bottleneck in the CPUs or the links. Only the machine with 62% of the others' speed ever asked for a leave. Two runs with a bottleneck in the devices were stopped before their end.

The rule does not help QOS-21 (323 and 417 missed windows, against 342 and 412), QOS-30 (490 as before) or QOS-61, whose script still fails. QOS-32 is a fault of a capacity row, and still occurs at some seeds.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Punctual timers prove an unsaturated loop. | Two of 24 seeds evicted a healthy server whose loop ran for 95% of the time. Timers pass its queue of short tasks. | It must also run for under 80%. |
| A server probes in every round from 32 ms on. | On a slow link, the probes delayed each other and the heartbeats, and the server never returned. | The schedule of the probes is unchanged. |
| Servers report their mean latency in new fields (commit "Report a server's mean write latency"). | It needed a second path for 0.3.0. The longer heartbeats also changed the simulator's random stream, and three unrelated tests failed. | Each server averages its peers' probes. No message changes. |
| A confirmation of 2.5 s for a link at 20%. | Its queue passed the heartbeat timeout first, so it was evicted as broken, and returned every 4 s: 55% of the windows. | The shorter confirmation applies to the capacity rows too. |
| Pauses count in a small pool. | In ten minutes of random pauses of up to 400 ms, a few in a row evicted a server. | A small pool needs punctual timers, or the row for starvation. |
| Timers that are late for under a quarter of the time acquit the CPU. | On 34 real machines, four servers left wholly for 13 to 20 s at 43 to 55 ms, and three named their device. The cause was stolen time, with timers late for 10 to 28%. Those runs and 0.3.0's met every window on quiet hosts. | From 5% on, the CPU is named and the share is proportional. This was not rerun on machines. |

The network probe stays with one peer until it takes 100 ms, so beside a slow third it often shows that peer's delay. Below 100 ms, the lower quartile of the heartbeats' delays bounds it.

## A saturated loop was taken for a slow device

With these changes, `SixServers.KeepsBusyAndUnequalMachinesWhileTheWorkloadChangesSlow` evicted its machine with 38% of stolen time: "its device is too slow: 300 units/s, expected 2000".
The latency rule had no part in it, because the peers took 135 ms. The row for a device at a sixth had fired, and the new random stream had only moved that fault to the test's seed.

On a saturated loop, the capacity estimate measures the loop. It was compared with the peers' devices, although their loops had proved only 460 units/s.
The guard against that, a probe write of over four timer delays, does not hold there: in 19,465 rounds of saturated loops with healthy devices, the median was 2.9 delays, p90 7.7, and the maximum 28.5.
A larger factor would only make the fault rarer. Such an estimate is now also compared with the units that the peers have proved, by the factor of the other throughput rows.

| Commit | Seeds of 1 to 60 with an eviction |
| --- | --- |
| 6324e461 | 20 and 23, by the same row |
| before the fix | 1 |
| after it | none, and no server asks for one |

## A tenant's scans of many layers (QOS-58)

An independent test on processes (model-labelled) put four or five of 12 healthy servers on leave with trims above 220 to 360 snapshots, and three with 0.3.0. Every rule assumes that a tenant's work shows in one of four rates.
A request that scans 720 layers of 128 extents is one request and eight units, and takes over 10 ms.

The store now counts the entries that it visits, and 128 of them, the most that a request finds in one layer, add one request to the present rate. Such a server is then hot, for every rule that compares loads.
The proved rate omits them, so they make no peer look slow. No message changes. The CPU time of the scans was not used instead, because a slow CPU raises it too.

A trim took about 20 times as long as a read of the same entries, so the count would have understated it. `list_extent_page` tried to shorten its page after each layer, even at the smallest length, in quadratic time. It now skips that.

| 12 servers with 720 snapshots, one run each on busy cores | Reads/s | Servers on leave | Trims/s | Servers on leave |
| --- | --- | --- | --- | --- |
| before | 70 | 1 | 3 | 2 |
| only the visits of reads counted | 68 | 0 | 3 | 2 |
| now | 79 | 0 | 41 | 0 |
| now, with 360 snapshots of three stripes | 279 | 0 | 155 | 0 |

`LayerScanLeave.TrimsAboveManySnapshotsExplainALateEventLoop` fails without the added requests. The scans still delay other disks, because the scheduler does not charge them, and they can now keep a slow server in the pool, as a hot stripe can.

## Open

- A stolen machine with a loop that runs for over 60% of the time, and timers under twice as late as its peers', leaves only with under 80% of their throughput.
- A slow device under a hot disk stays once that disk adds more than the peers' spare rate, and so does a slow CPU (QOS-30).
- CPU time that neither a rate nor a visit of the index shows would still look like a slow CPU.
- A server that keeps up with its peers still leaves for its latency, even if the pool then lacks capacity ([the limit](slow-third.md)).
- In a small pool, the server estimates the reserved load from its own. That is too low if reads avoid it.
