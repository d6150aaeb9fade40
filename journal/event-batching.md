# A loop that is short of CPU time handles its events in batches

## Problem

`scenarios/local-fleet.toml` keeps 28 of 32 cores busy, and with devices of 15,000 units/s it misses most windows (QOS-35). On separate machines, a host that loses half of its CPU time misses at any rate.

One agent on a core of its own, with 16 servers and a disk paced at 1,960 requests/s, 30% of them writes. This and the four-core fleet below ran on a busy virtual machine with Intel (Emerald Rapids) cores, where equal runs differ by up to 40%.

| For each request | Count | Share of the CPU time |
| --- | --- | --- |
| sleeps | 2.0 to 2.2 | 20% |
| sends that wake a server or the guest, each with an interrupt | 2.3 | 26% |
| the rest of the kernel | | 21% |
| user space, with cold caches; no function of ours over 0.7% | | 33% |
| TCP segments sent with data; without | 1.35; 0.05 | |
| timers that were set for a later time | 0.23 | |

So the counts are near their minimum for one request at a time, and nearly half of the time is the price of waking a thread. Only fewer wake-ups than requests can lower it.

## A fixed interval

Commit dcaf9cdf sleeps outside the ring until a fixed time after the previous wake-up. The ratio to the unchanged servers' CPU time removes most of the machine's noise. Two runs each, over NBD.

| Interval, us | Agent, CPU us | Relative to the servers | Sleeps per request |
| --- | --- | --- | --- |
| none | 81, 126 | 0.29, 0.33 | 2.3, 1.9 |
| 500 | 95, 114 | 0.35, 0.33 | 0.9 |
| 1,000 | 75, 75 | 0.26, 0.24 | 0.48 |
| 2,000 | 52, 72 | 0.19, 0.21 | 0.25 |
| 4,000 | 39, 43 | 0.16, 0.17 | 0.14 |

**Two events for each wake-up save nothing,** because a timer's wake-up costs more than an event's in a virtual machine. Half of the CPU time costs 3 to 4 ms of latency, ten times what an idle pool needs.
An interval is therefore right only where CPU time is scarcer than that.

## Decision

`EventBatcher` chooses the interval, from 0 to 2 ms:

- **The shortage** is the thread's wait in run queues per second of running, plus the stolen time per second that its processors ran. The interval grows from a shortage of 0.3 to one of 0.8.
  The first term was 0 to 0.2 on an idle core, 0.85 on four cores that were 70% busy, and 2 to 3.3 on saturated ones. Quiet machines of the main job have 0.3 of stolen time, and slow ones 1.6.
- **The run queue counts only from 60% of load** on the thread's processors. Without that rule, 16,000 paced reads/s on four cores that were about 60% busy saved a fifth of their CPU time, and their median latency rose from 550 to 1,270 us.
- **A batch has 3 to 16 events.** Below 1,500 events/s the loop reads no counter.
- **The role gives a tolerance.** An agent's is a sixth of the time that a slot of its strictest disk takes per request, so a closed loop loses at most a quarter of its rate, and one at depth 1 turns the batches off.
  A request of 1 MiB counts as eight, because it needs as many turns through a Unix socket.
- The loop sleeps with `nanosleep`. A wait for several completions of the ring would save a system call, but Linux 6.1 wakes its task for each of them.

The simulator has no wake-up cost, and does not model the batches.

## Results

`benchmarks/fleet_cpu.py` with `local-fleet.toml`, shortened to 18 s without faults, on 32 idle EPYC cores, at commit 4da2a323. One run each. The servers had a constant tolerance.

| Devices | Agent's tolerance; server's | Windows met, % | Device units/s | Busy agents: cores; us per request | Servers' cores | Payment p50; p99, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7,500 | no batches | 100 | 119,000 | 9.9; 130 | 10.1 | 3.0; 10 | 1.05 |
| | a sixth; 1 ms | 100 | 119,000 | 8.1; 107 | 9.7 | 4.2; 10 | 1.18 |
| | a third; 1 ms | 99.98 | 119,000 | 8.0; 105 | 10.2 | 4.1; 11 | 0.74 |
| 15,000 | no batches | 1.3 | 133,000 | 10.6; 110 | 9.7 | 4,380; 6,330 | 0.18 |
| | **a sixth; 1 ms** | 50.4 | 212,000 | 9.9; 67 | 12.2 | 123; 597 | 0.01 |
| | a third; 1 ms | 21.6 | 210,000 | 10.9; 73 | 10.4 | 355; 1,026 | 0.97 |
| | a third; none | 20.3 | 213,000 | 11.0; 73 | 10.9 | 559; 1,119 | 0.60 |
| | a half; 2 ms | 12.6 | 208,000 | 11.1; 76 | 10.5 | 623; 1,451 | 0.43 |

The times per request are estimates from the disks' rates. A larger tolerance gains nothing, because the 2 ms and the shortage bound the interval first.

An eighth of that fleet on four cores (50 hosts, 4 servers of 11,250 units/s) met 6 and 83% of its windows without batches, and 99.8 to 100% in four runs with the agents' alone.

`scenarios/storm.toml` on four cores (QOS-27: 4 servers, 12 hosts, a depth of 16, 22 s), three alternating runs with the agents' batches alone:

| Devices | Build | Windows met, % | Utilization, % | Payment p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 6324e461 | 100, 100, 100 | 98.4, 98.3, 98.2 | 2.4, 2.5, 2.7 | 9.5, 9.3, 11 |
| | batches | 100, 100, 100 | 98.3, 98.2, 97.7 | **3.0, 3.2, 4.0** | 9.3, 9.3, 14 |
| 14,000 | 6324e461 | 100, **77.9**, 100 | **90.9, 87.9, 92.9** | 5.2, 6.2, 4.7 | 29, 108, 18 |
| | batches | 100, 100, 100 | 96.5, 97.2, 97.4 | 4.1, 4.2, 4.1 | 16, 20, 17 |

**The cost** is 0.6 to 1.4 ms of the median latency on a machine that is busy, and would still have kept up.

One agent that shares its core with a busy loop, with a disk paced at 3,900 requests/s, a saturating disk with a limit, and the disk of each row. One run each of 6324e461 and bec7e3b2, which also has [ThinLTO](link-time-optimization.md).
Both met every window, and the limited disk got 99.2% of its limit.

| Third disk | Its units/s | The paced disk's p50, ms |
| --- | --- | --- |
| idle | | 0.48 to 1.14 |
| depth 1 | 1,872 to 1,794 | 0.53 to 0.56 |
| depth 8 | 9,513 to 9,017 | 1.05 to 0.74 |
| 1 MiB at depth 2 | 29,600 to 26,900 | 1.72 to 2.38 |

## A server's batches slowed unreserved writers

An independent tester (model-labelled) found that a writer at depth 1 without a reservation lost half of its rate on busy cores. Only a reserved disk tells a server its depth, so the server's tolerance stayed at 1 ms, and a write waits three times.
With commit 0c3d26de, a server tolerated no delay for 1 to 2 s after a job of a busy unreserved disk that met no backlog. Beside a pool without batches, that writer got 311 of 992 writes/s before, and 884 of 835, 887 of 977 and 734 of 929 after.
Estimating the disk's rate at the server was rejected on paper: in a large pool, each server sees only a few of its requests a second.
That rule still delayed light disks, and only corrected a mechanism without a gain in the whole fleet, so [the servers' batches were removed](server-cpu-at-fleet-rates.md#batches-of-events) instead.

## What stands in the way

In all five runs with devices of 15,000 units/s, the 16 servers ran or waited in a run queue for 16.5 to 17.9 cores: their loops never slept, and were preempted for a third of the time. At 50 us per unit, each needs 0.74 of a core.
What remains in a batching agent is flat: 42% in the kernel, 39% in our code, 10% in the C library and 6% in the cipher and checksums. Its allocations have 3%, and its clock reads 2%.

Not changed: the two meters of the loop's lateness fire 255 times a second on a busy host, 6% of its unbatched wake-ups, and feed the rate control.
By count, a busy host with 136 servers sends each a watermark a second, which with the answers is 5% of its packets. It already uses one path to a server below 16 outstanding requests.

[The manual](../docs/scale.md#on-one-machine) has the full scenario at e2428844. **Both goals are missed:** the busy agents take 17% less CPU time instead of half, and the fleet with devices of 15,000 units/s meets 45 to 92% of its windows instead of 99%.
Those three runs follow their stolen time. The one missed window with devices of 7,500 units/s was not traced.

## Tried without gain

Three agents of each variant ran at the same time in one pool, so that the noise is common. Three intervals of 4 s, in CPU us per request:

| Variant | |
| --- | --- |
| batches | 70, 66, 71 |
| and the heap on huge pages, for 10 MiB more | 67, 66, 67 |
| and 256 entries in each of glibc's thread caches | 69, 68, 69 |

## Wrong guesses

- **"The periodic timers are a large part."** A busy agent's timers fire 450 times a second, beside 4,000 events, and a batch runs them with its events. A host with only light disks has 44, from a dozen sources.
- **"A late timer shows the shortage, stolen time included."** Its mean was 30 to 90 us on an idle core, and 70 to 105 us on cores that were 70% busy.
