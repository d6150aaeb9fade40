# FAIL-32: the restart of 192 servers

## Problem

After a kill of all processes of `scenarios/large-pool.toml`, I/O resumed after 9.9 to 16.1 s. On a busy machine it took 30 to 55 s, and etcd lost its leader.
`perf` showed half of the CPU time in etcd and in the servers' etcd clients, mostly in TLS handshakes. A temporary log line for each etcd request gave the causes.

| Cause | Evidence | Change |
| --- | --- | --- |
| Every server, coordinator and manager added its own name to the [one key of known names](ADMIN-48-name-added-after-the-copy.md). Each attempt read the whole map, and a conflict was retried at once. | 430 to 560 commits and 75 MB of replies per second, from the first start on | A node records all etcd clients of its configuration, so one write serves all. |
| A request that timed out after 500 ms closed its connection, even in the handshake, and the retry opened one to the next member. | The etcd clients took 3,460 of 11,733 samples, and etcd 2,201. | The caller gets the timeout as before, but the transfer continues for 8 s and keeps its connection. A write that has not been sent is cancelled. |
| Each open of a session read that disk's stored replay log from etcd, at each server. | 7,000 reads per second, and over 1,000 pending in one process | Servers [cache those logs](STALE-27-stored-log-without-a-manager.md). This cause was newer than the first measurement. |

## Measurements

`benchmarks/fleet_start.py` with 32 otherwise idle cores and under 8 s of stolen time per run. The builds alternated, and both have the third change. The first two changes were not measured apart on that machine.

| Seconds | Without the first two changes | With them |
| --- | --- | --- |
| the first start, until the pool is ready | 14.4, 11.5 | 10.3, 9.1, 9.2 |
| the restart, until every host has written | 16.2, 11.6 | 9.3, 10.1, 9.0 |
| proposals to evict a running server in the restart | 18, 3 | 0, 0, 0 |

Of those 9 s, the processes need 1.4 s to start, the median server has read the map at 3 s and has joined at 6.5 s, and the last has joined at 7.5 to 9.8 s.
In a later profile, the handshakes between the nodes took 36% of the CPU time, the etcd clients 10% and etcd 8%.

## What failed

- The second change by itself made the restart slower on the busy machine, 55 s against 30 s. Its first form also kept the requests that still waited for a connection, so the third cause piled up 1,300 of them. Only a transfer with a socket of its own continues now.
- The 192 servers still open about 3,000 connections to etcd on the busy machine, because each has six kinds of request in flight and retries each at the next member. A timeout of 2 s until a process's first fast response (commit c20302dc) did not lower that count, and was not adopted.
- The first wrong guess was the join's repeated read of all position records. It is about 120 reads per second.

## The idle pool

An idle agent wakes up 34 times a second, for 60 us each, because each of its periodic timers has a phase of its own. With one shared phase (commit db7b3454) it was 27 times.
The 400 idle agents of `scenarios/local-fleet.toml` then took 0.64 and 0.62 cores instead of 0.71, and the whole pool 1.50 and 1.54 instead of 1.55. That was not adopted, because it gained little, and that machine met the goal of 2 cores without it.
The builds of the table's last column include it. Its other timing made `SlowTenthOfThePool` fail with `LongPauses`: a server that was paused for half of the time asked for its leave only after 15 s ([QOS-50](QOS-50-irregular-pauses.md)).
`GOMAXPROCS=2` saved a fifth of an idle etcd's time, and was not adopted: it would limit etcd in a large pool.

## The last run

One run of 9fa143d9 on another machine, whose idle pool of 192 servers took 9.3 cores instead of 7.2, needed **15.1 s**, with two proposals of evictions. Its 400 hosts idled on **2.04** cores. No older build ran there, so FAIL-32 stays open.

## In the simulator

The simulator has no cores that processes share. With 192 servers, 40 hosts and 10 ms per handshake, which is about their share of 32 cores, a restart stalls for only 2.7 s.
With 36 servers and 16 hosts it stalls for 5.9 s at 50 ms, and for 11 to 12 s at 100 ms. `SlowPoolRestart.ResumesWithinTenSecondsAlthoughHandshakesAreCostly` is that last case, as the expected failure.
It shows that the restart's time follows the cost of the handshakes, and is no model of the measured machine.
