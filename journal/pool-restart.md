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

## What failed

- The second change by itself made the restart slower on the busy machine, 55 s against 30 s. Its first form also kept the requests that still waited for a connection, so the third cause piled up 1,300 of them. Only a transfer with a socket of its own continues now.
- The first wrong guess was the join's repeated read of all position records. It is about 120 reads per second.

## The idle pool

An idle agent woke up 34 times a second, for 60 us each, because each of its periodic timers had a phase of its own. They now share one, which the node's name selects: 27 wake-ups.
The 400 idle agents of `scenarios/local-fleet.toml` took 0.71 cores before and 0.64 and 0.62 after, and the whole pool 1.55 before and 1.50 and 1.54 after. The fall from about 2 cores came from other changes, or from the machine.
`GOMAXPROCS=2` saved a fifth of an idle etcd's time, and was not adopted: it would limit etcd in a large pool.
