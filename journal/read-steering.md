# Reads beside servers that run in bursts: steering, not hedging

## Problem

On [96 machines](where-the-time-goes.md), a few servers lost half of their time to the hypervisor, and every disk waited for them. The plan was to repeat a late read at the other copy, within 5% of extra load.

## Method

`bursty-servers/*` has 96 servers, of which ten run half of the time, and reserves 85% of the devices' capacity for disks with 30% of writes. One run takes 3 minutes, so the options were compared on a third of it:

```sh
flowdisk-sim-qos bursty-servers/d16/p150 --count 4 --set server_count=30 --set special_server_count=3 --set group_count=300 --set host_count=5 \
  --set 'groups.*.host_count=5' --set 'groups.*.count=5' --set groups.paced.working_set_mib=12 --set groups.closed.working_set_mib=12
```

The disks have 16 requests in flight, and a pause lasts 30 to 150 ms. Commit b7f0eea has the hedged reads and the switches.

## Options

| Reads | Windows met at seeds 1 to 4, % | Paced disks' p99, ms |
| --- | --- | --- |
| before: the latest reply's delay, times a random 1 to 4 | 87, 55, 73, 94 | 123 to 491 |
| hedged after twice the host's p90 | 89, 62 | 113, 524 |
| hedged after 1.3 times the p90 | 63, 87 | 251, 131 |
| without the random factor | 62, 82, 56, 89 | 149 to 347 |
| that, and hedged | 83, 88, 92, 67 | 99 to 225 |
| with the mean transit time, and the random factor | 69, 80, 83 | 97 to 396 |
| that, and hedged | 70, 79, 83 | 106 to 202 |
| **with the mean transit time, without the random factor** | 96, 96, 96, 95 | 81 to 103 |
| that, and hedged | 87, 98, 89, 73 | 85 to 319 |
| an oracle that avoids the three servers, without the random factor (seed 4) | 97 | 101 |

With pauses of 10 to 50 ms, the first three rows met every window at two seeds, and hedging after twice the p90 lowered the p99 from 44 and 45 ms to 38 and 34.

## Decision

Steering adds the mean transit time of the last second, and the random factor is gone. Reads are not hedged.

- **A late read is the smaller loss.** A server that runs half of the time has no room for reads beside its writes, which cannot avoid it. A read that is sent there delays those writes, whether or not it is repeated.
  The chosen row is within two points of the oracle, so no treatment of reads can gain much more. The rest is the writes, and needs the server to step aside.
- **Hedging hid the slow server.** The prototype cancelled the first attempt, whose late reply then did not count in the mean. That explains the ninth row, and could be fixed; the oracle's row says that it would not pay.
- **The latest reply misleads.** Half of the time it is fast, and the next pause is still to come.
- **The random factor guarded against herding,** and sent a read to a server with three times the delay once in 20. With 400 hosts on processes, the pool did not herd without it ([the runs](local-fleet.md#results)).
  Removing it alone gained nothing, and neither did the mean alone.

## Two more mechanisms are gone

An ablation at 004b6fa had found no effect of these, but had no run with 400 hosts. They left together with the random factor.

| Mechanism | Why it is not needed |
| --- | --- |
| The floor grew from 7 to 50% with the deadline lag while jobs were overdue. | The critical rate gives overdue jobs the same 50%, when they need it. |
| A budget tolerated a queue in the device of up to a quarter of a disk's latency bound. | The headroom signal already allows any delay that the disks absorb. |

## The cause of such misses

Most of the 96 machines' events said `failover`, because every group that finished its rebuild counted as one. Now only a server that goes down or comes up does, or a failed route.
The simulated cases then said `queue_depth` or `overcommitted`: a single server had to account for a third of the latency, or for twice the device time of all others, which none can in a large pool.
The servers with one cause now count together, as saturated ones already did, and so does the slowest tenth of the devices.

`disk diagnose` had the opposite fault, which the new steering exposed in `DeepQueueOfOverlappingWritesInABusyPoolIsNoStall`. In a busy pool the surplus queues at the server with the most load, and three times the
median wait there was called a slow device. That now also needs a measured capacity below 85% of the median.
