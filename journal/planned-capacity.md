# A capacity that an operator can plan on

## Problem

Admission divided the servers' latest reports by the last second's unit cost. It doubled after six seconds of reads. On 33
machines the reports summed to 83,000 to 193,000 while the pool delivered 118,000 to 163,000. In the simulator, a single
saturated host made the servers claim its limit, and a coordinator's bottleneck showed 18 to 29 times the delivered rate.

## Options

| Option | Verdict |
| --- | --- |
| the highest throughput ever seen | not built: six seconds of large reads would raise it |
| the lowest ever seen, or an expiry | not built: one pause would last, or the figure would return to the devices' after a quiet day |
| change only after a run of samples on one side: 2 minutes down, 10 up | chosen (a2c85af) |

## What counts as a limit

| Rule | Result (reported over delivered) |
| --- | --- |
| the budget limits | follows one depth-1 disk, and claims a host's queue |
| and 4 units wait in the queue that the peers' heartbeats see | 1.00 to 1.17 in 36 cases. After a change of the controller, 2.4 to 13 in 5 of 102 runs, where windows or the ramp held the backups back. |
| or 64 units wait there, without a limit | `network-bound` 2.9 to 1.04; `server-cpu/d4/r20` stayed at 10.8 |
| a backlog at the server's gate counts as a limit | no change: the backups waited in the hosts' windows, with about 20 units in the queue |
| or 16 units wait while any host holds surplus back (chosen) | `server-cpu/d4/r20` 1.01 |

About 0.09 of each ratio is no error: the checker counts a request that crosses a stripe boundary once, and the servers twice.

The first value was at first the median of 5 s. On processes that was the storm's onset: 9,300 device units/s were stored
where 14,000 were then delivered. A limit now follows the median of its first 30 s. In one more run on a busy
machine, the delivered rate rose from 30,000 to 68,000 within 10 s. The current figure followed it, and the stored one reached
about 39,000.

## A throttled rate is not a capacity

With 400 hosts, status showed 42,288 IOPS while the pool could deliver 420,000 units/s: the budget throttled, jitter looked like a queue of
4 units, and the throttled rate became the limit. Fifteen seconds of CPU contention set a first limit of 37%, which only ten minutes of a
higher throughput could raise.

A server there is half busy at 4,000 units/s and full at 19,000. The table applies each formula to a loop with a fixed cost per wake-up
that has those two points. The points between them are computed, not measured.

| Estimate | At 4,000 units/s | At 9,400 | At 12,000 |
| --- | --- | --- | --- |
| the throughput (before) | 4,000 | 9,400 | 12,000 |
| throughput / busy | 8,000 | 12,000 | 13,900 |
| throughput / busy^1.5 | 11,300 | 13,500 | 14,900 |
| throughput / busy^2 (chosen) | 16,000 | 15,200 | 16,000 |

Not built: a regression of the busy time on the units, whose tangent stays a third too low and needs a varying load; and a probe of the
link, which costs the reserved disks latency. In the simulator's `noisy-fleet/marginal`, the budget held the pool at 34,079 units/s and 53% busy. It
reported 122,000, and delivers 136,000 in `noisy-fleet/reachable`. In 78 of 79 other cases, reported over delivered was 0.98 to 1.12. The
last, `400-hosts/server-cpu`, was throttled at 70% busy, and reported 41,000 for a nominal 40,000.

The estimate applies only while surplus waits or a long queue stands. Otherwise a loop that is busy with 12,000 attachments would show a limit
near 0. A link's queue counts beyond twice the lowest delay that the server has seen. With once that delay, 4 ms of jitter still gave a limit of
80% of the devices. With twice that delay, 4 units were too many: `server-network/d4/r89` reported 12 times its rate, and 1.0 with 2 units. A server that starts under load misses a link's limit until the load has paused once.

The probe of the cost of a write discarded every sample with 5% of reads, so beside a scrub it never ended, and an evicted server never rejoined.
It now solves a mixed sample for the cost, and gives up after 50 samples.

The first limit is now stored after two minutes like any other decrease, and decays before that. The mix had two faults. A reset forgot it, and
admitted a refused reservation. One disk that reserved 1 IOPS set it for ten minutes after its deletion.

### Servers that share a core

On processes, `scenarios/cpu/servers.toml` runs four servers on one core. Each loop was awake for only a part of the time, and waited for the core
in the rest, so status showed 2.5 to 4 times the delivered rate. The busy time now includes the thread's time in the run queue while that
exceeds half of its work. Status then showed 1.0 to 1.2 times the delivered rate in the storm's second half (two runs each, at a load average of 70 to 95 on 32 cores).
Always including it was not tried: on a busy machine with free cores it would count the latency of wake-ups, and lower the estimate toward the throttled rate.
