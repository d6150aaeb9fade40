# Bottlenecks outside the device

This describes release 0.1.0. [surplus-budget.md](surplus-budget.md) replaced its limiter.

[qos-network.md](qos-network.md) continues this entry, the onset included.

## Problem

The device scheduler can reorder only what has reached it. When the network, a coordinator or a CPU is
the bottleneck, the queue forms in sockets. On separate machines without any limiter, transit took
22 ms (p50), and disks of depth 32 with a reservation of 2,000 need under 15 ms: 86% of windows were met.

## Designs

1. **A proportional-integral controller on the raw delay** (d0291c8), with the limited throughput as
   the measured capacity. It passed its unit test and collapsed on real processes: 8% utilization on one
   overloaded machine, 9,000 of 75,000 units/s on separate machines, and a healthy server evicted as
   slow. Three loops fed each other: jitter lowered the rate, the rate lowered the capacity, and the
   capacity lowered the in-flight window, the grants and the manager's reservation scale.
2. **A standing-queue signal** (370ea3c): the minimum of recent samples, the delivered rate as the
   bottleneck's rate, floors on both limiters, and the device's capacity kept apart from the network's.
3. **The same, less the mean jitter** (fcf8248), together with a floor on grants.
4. **A target that depends on the need** (ab3a9b6, kept): tight while a reserved disk is behind with all
   its requests in flight, otherwise 20 ms higher.

## Separate machines

`scenarios/dunvale.toml` for 42 s on 4 servers of 8 cores and 50 hosts of one core: virtual machines with
user-space tunnels, a 1-2 ms round trip and up to 43% CPU steal. Each row is one run.

Network-bound: devices of 75,000 units/s, reservations sized for 25,000, backups asking for 2.5 times that.

| Design | Windows met | Device units/s | Worst reserved p99 |
| --- | --- | --- | --- |
| no limiter | 86.3% | 243,300 | 2,143 ms |
| 2 | 99.1% | 102,400 | 597 ms |
| 3 | 95.4% | 145,100 | 156 ms |
| 3, with CUBIC instead of BBR | 95.6% | 154,400 | 131 ms |
| 4 | 100% | 148,700 | 80 ms |

With design 4, status showed 144,000 to 163,000 units/s from 8 s after the onset. The guarantee costs
39% of the throughput on this network, whose delay grows smoothly with load.

Device-bound: devices of 20,000 units/s.

| Design | Windows met | Utilization | Longest stall |
| --- | --- | --- | --- |
| 2 | 99.87% | 87.1% | 20.8 s |
| 2 | 99.46% | 95.9% | 4.6 s |
| 3 | 100% | 97.7% | 3.8 s |
| 4 | 99.99% | 96.7% | 4.3 s |

In the first run the servers had almost no backlog while disks stalled. The likely cause was a capacity
estimate a few percent low, which left grants of a few units/s; hence the floor on grants. The single miss of
the last run coincides with a 118 ms lag of a load generator.

## The onset of a storm

In `SlowQosCapacity.ServerNetworkIsTheBottleneck` (85% of the link reserved) with reserved disks of depth 32,
the steady state was fine, and the first 250 ms of the storm caused every miss. Changes are cumulative.

| Change | Missed of about 1,330 windows |
| --- | --- |
| whole flow windows at once | 216 |
| windows start at 16 units and double | 128 to 180 |
| delay shrinks a starting window | 85 |
| half the growth, a shorter filter, a faster drain | 28 |
| design 4, depth counted in units | 114: an earlier 1 MiB request hid the risk |
| depth counted in fragments | 0 to 32 in six seeds |
| windows start at 8 units and stop growing at half the target | 0 in six seeds, 3 and 4 in two |

That remainder is unsolved. The test uses depth 64, like Dunvale's payment disks. The slow start costs a
1 MiB read after 2 s of idle time about six round trips instead of one.

## Confirmation

At 16 servers and 400 hosts, jitter from CPU steal held some servers at the 1 ms target, and shut off their
surplus. The limiter therefore engages only after a long queue has lasted for 300 ms, and the runs above predate that.
It has two costs in the test above, at depth 64:

- The onset misses again: 34, 34 and 49 of 1,304 windows. The test exempts the onset.
- Lifting the limit every 10 s moved the backlog into the network: p99 145 to 272 ms in four seeds, and misses
  in two of them. Raising the target instead gave 89 to 150 ms and no miss.

## Capacity estimate

Sampling at the end of a job gave 43,700 of 120,000 units/s on an overloaded machine. Sampling the
device's own completions, with a window that follows the peak capacity and not the current one, gave 119,200.
