# A storm's onset, coordinators, one slow machine and slow writes

This describes release 0.1.0. [surplus-budget.md](surplus-budget.md) replaced its limiter.

The changes are in 9cf5cac, 4cc26e7 and 8f532cc. Figures are missed windows in `tests/simulation/qos_network_test.cc`,
one seed each unless stated. The losing designs below were tried in a working tree and not committed.

## Running processes

`scenarios/network/`, seeds 1 to 3. "Before" is a build from before these changes. Seeds 2 and 3 ran alternately,
at 4cc26e7; seed 1 ran before that commit's last rebase.

| Scenario | Windows met before | After | Device units/s before | After |
| --- | --- | --- | --- | --- |
| `onset`, of 888 | 855, 864, 818 | all | 23,403, 23,464, 23,508 | 23,549, 23,518, 23,509 |
| `coordinator`, of 264 | 28, 28, 27 | all | 9,968, 9,620, 10,060 | 9,650, 9,698, 9,704 |
| `slow-server`, of 888 | all | all | 21,982, 21,607, 21,616 | 25,668, 25,634, 25,577 |

With the slow server at 65 Mbit/s, which is below its reserved writes, it was evicted. 718 of 888 windows were
met (one run). 25 events had the cause `slow_server`, and 12 `overcommitted`.

## Onset

85% of the servers' networks is reserved, at depth 32. The devices are three times as fast.

| Design, cumulative | 24 hosts, of 2,059 | 400 hosts, of 1,464 |
| --- | --- | --- |
| confirmation after 300 ms | 57 | 433, lowest 51% |
| a ceiling of 1.5 times the recent total rate, and confirmation in 10 ms after a rise | 0 | 434 |
| old transit samples expire, and a growing delay confirms | 0 | 13 |
| the ceiling lets only the surplus grow | | 8 |
| a token bucket for the surplus alone (kept) | 0 | 0 |

The ceiling did nothing for 400 hosts because the server saw no delay. A host's filter kept the minimum of its last
three to six samples, which spans seconds for a host that rarely uses a server. Those hosts reported 0, and were the majority.

A ceiling on the total rate has a second fault: when the queue slows the reserved flows, the surplus takes their tokens.

Each part removed from the kept design:

| Without | 24 hosts | 400 hosts |
| --- | --- | --- |
| the ramp | 0; p99 89 instead of 60 ms | 3 |
| confirmation after a rise | 0 | 3 |
| both fast confirmations | 403 | 107 |

The fast confirmation is most of the gain. It lasts 1 s, because a false one on a network with jitter throttles the surplus.
A longer credit for reserved flows was not tried: it cannot help a window that ends during the delay.

A wrong guess: a standing queue would become the 60 s minimum of the round trip, and so hide itself. In a storm of 200 s
the queue emptied often enough, and a periodic drain changed nothing. That test (3 servers of 2,000 units/s, 12 greedy
disks) used 88 to 90% of the network at depth 12, and 89% before the changes: one fragment is 4 ms there, above the target.

**Unsolved.** On 6 tunnelled servers and 10 hosts, which saturated at 118,000 to 120,000 units/s with about 78% CPU on
both sides, status showed over 300,000. With 87% reserved, 98.1% of the windows were met. The capacity stayed constant
for seconds, so mostly no server had confirmed a queue, despite a median latency of 23 ms. The run has no delays per server.

## Coordinators

A coordinator's own queue delays both the host's side and the server's side of a relay. A slow host or server delays
one. The capacity is therefore the throughput while the shorter of the two delays stands.

The first design left the control to the hosts' limiters and the grants. It passed in the simulator with 3 redirected
hosts, and met 29 of 264 windows on processes with 12. Each host's limiter has a minimum of 500 units/s.

| 24 hosts, 76% reserved, no manager | Missed of 300 |
| --- | --- |
| hosts' limiters | 300, lowest 20% |
| the same with a minimum of 50 units/s | 300, lowest 21% |
| the server's scheduler and limiter in the coordinator (kept) | 0 in four seeds |

With fast confirmation, servers took the coordinator's queue for their own, and throttled the direct hosts: utilization
0.27 instead of 0.37. Forwarders now remove the hosts' delay reports.

## One slow machine

One of 8 servers, 80% reserved. A round trip of 32 ms alone missed nothing. Half of the throughput missed 574 of 656
windows, down to 42%. The trace showed a limiter floor above the network's rate, because a burst of arrivals had set the
peak. Steering also judged the server by its device, which looked idle.

| Change, cumulative; the throughput halves during a storm | Missed |
| --- | --- |
| steering by the network's capacity and, steeply, by the delay | 98 of 656 |
| a peak from started units; no floor for 500 ms or under a long delay; a growing delay confirms | 0 and 43 of 496 in two seeds |
| 16 units of credit above a delay of 30 ms (kept) | 0 in six seeds |

A server cannot limit writes that are on their way to it, hence the credit. Steering by the network's capacity by itself
raises the utilization from 0.90 to 0.93. A penalty of `(1 + delay / 10 ms)^4` cost 7% of the throughput when all networks were
congested; `1 + (delay / 10 ms)^4`, fading without requests in flight, did not.

The cost: a round trip that grows by a constant counts as a queue for up to 60 s. With 32 ms, an intermediate version had a
utilization of 0.89 instead of 0.97.

A machine at 600 units/s, with 1,300 of reserved writes, missed its heartbeats, was evicted, and rejoined twice within
10 s. It now diagnoses its network and stays out. The first memory of 5 minutes was too costly for a false diagnosis, so it
starts at 30 s and doubles.

**The cause after a route failure.** The slow machine's queue can time out a host's route, which resets the link's `TransitMeter`.
Its new base then includes the standing queue: one host measured 43 to 58 ms where hosts without a reset measured over 500 ms,
missed the 50 ms threshold, and reported `failover` instead of `server_network`. `CauseAnalyzer` now keeps the direct route's
earlier base for 7 s after a failover. Only the reported cause changes; rate control still uses the meter's new base.

## Slow writes

With writes at four times the cost of reads, an idle pool admitted against 24,000 IOPS, and against 18,600 after a run
with 30% writes. It can serve 7,740 of those. It now shows 9,600 before any mix is known, and 7,740 within 400 afterwards.

The first write probe measured a cost of 1: the read probe's last 256 jobs were still in the device. Samples with reads
are now skipped. The probe writes to the unused part of segment 0, so it needs no log space. It cannot exhaust a write cache.
