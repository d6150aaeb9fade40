# The manager's control loop

Goals: new grants within 500 ms of a change in demand, under 10% of a core at 12,000 active flows, and under one
core at 120,000.

## First design

Each host sends one report every 250 ms, or 100 ms after a jump in demand. The manager allocates every 125 ms and
sends each host one number, the surplus per weight, when it changes by 2% or is 500 ms old. A grant per flow was not
built: a host's flows are striped over the same servers, so they have the same level.

`Grants.ReachEveryHostWithin500MillisecondsOfAStorm` starts 12 greedy disks beside one. In ten seeds, every host
had a fair grant after 0.37 to 0.48 s of simulated time.

`report_delay` and `is_granting` delay or remove this loop, so that scenarios can show that no guarantee depends
on it.

A trace of the grants around a failover showed an unbounded first grant: a connection's first report has counters
but no rates, so the pool looked idle. A new leader now waits 350 ms before it allocates.

## CPU time

`benchmarks/control_plane.py`: the real manager, etcd and 16 servers, and 400 synthetic hosts with their own TLS
connections, 12,000 flows whose demand changes in every report. Variants ran alternately. Each figure is the median
of three 2-second samples. The 32-core virtual machine had a load average of 57 to 142; no run on an idle one exists.

| Variant | Commit | % of a core | Decision |
| --- | --- | --- | --- |
| first version | 9687561 | 16.0, 16.5, 16.5 | |
| no I/O threads in the manager | 54fc48a | 13.0, 13.0, 14.5 | kept |
| and prefetching of a report's flows | 7aef2a0 | 13.0, 11.0, 12.0 | kept |
| and at most one wake-up per 5 ms | 235c555 | 12.5, 12.0, 12.0 | removed |

Two later runs of 7aef2a0 gave 14.7 and 13.3. **The goal of 10% is missed.** At 120,000 flows on 1,000 hosts the
manager used 40% of a core at a load average of 43, and 59% at 71, which meets that goal.

The guess that wake-ups dominate was wrong. The profile is flat: kernel 29%, TLS 14%, applying reports 9% (19% before
prefetching), the allocator's bisection 6%, protobuf 3%. Most of it grows with messages, not flows. The next thing
to try is fewer messages: reports every 500 ms from hosts whose demand is steady, and grants refreshed once a second.

## Status queries

Status runs on the same thread. It looked up each disk's record and host status, which took 139 ms at 120,000 disks.
It now scans the flows and consults a set of unserved disks that is normally empty: 38 ms, with the client's TLS
handshake (one run each). The dashboard's flow query fell from 157 to 55 ms, and a scrape from 223 to 90 ms.

Creating and attaching 12,000 disks takes 2.2 to 5.4 s, at 125 disks per etcd transaction.

## Fewer messages

The leader used 14% of a core with 400 real hosts, and 8 to 9% with synthetic ones on an idle machine. These runs had 12
cores beside 20 overloaded ones. Each figure is the median of three samples of 3 s, and each run followed one of the old build.

| Variant | % of a core | Old build |
| --- | --- | --- |
| steady hosts report every 500 ms; a grant changes from 10% (c084c4e) | 8.7 | 11.3 |
| every 750 ms, in place of heartbeats; a steady report starts no allocation (c32d88d) | 7.7, 8.0, 8.0 | 11.3, 12.7, 12.3 |
| a rate is steady within a factor of 2 instead of 25%; the allocator sums satisfied flows once (ac77d28) | 6.7, 6.3, 7.0 | 12.7, 13.3, 10.7 |

The second step gained little because one changed host of 400 starts an allocation, which stayed at 19% of the profile.
The goal of 10% is met; an aim of 6% was missed on this machine. At 120,000 flows the leader used 22%. Real hosts were not
measured again. Grants reach every host after 0.23 to 0.48 s, because a change of any flow's throttle is reported at once.

The cost: a healthy link can be silent for 1.3 s instead of 1 s, against a timeout of 2 s.
