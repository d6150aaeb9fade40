# 192 servers

## Problem

With one process per drive, 16 machines of 12 drives send 293,000 heartbeats a second, and each map change goes whole to 191 servers (computed).
Every server also polls etcd for the whole map, and proposes every eviction.

## Neighbors

| Who exchanges heartbeats | Verdict |
| --- | --- |
| group partners only | A server without groups has none, and two partners may share no voter. |
| cliques of one server per machine, plus partners | Not built. Exact votes, but 47 peers, and only with equal machines. |
| evict all servers of a machine when the observed ones are silent | Not built. Two crashed drives would evict ten healthy ones. |
| **partners, plus a ring that cycles through the machines** | Chosen. `create_groups` pairs servers along the same ring, so a new pool has 33 neighbors per server. |

Up to 32 servers nothing changes, so the measured behavior of small pools stands. The positions in the map were recorded by the lowest server, which no longer
hears everybody. Letting each server record its neighbors' would take about ten map changes per 15 s, so the table of positions spreads by gossip instead.

An entry of the map has no revision, and three programs write entries. A sender therefore tracks the changes between the maps that it has held, and omits
entries only for such a base. For any other base, an entry may have changed and changed back. One eviction is 1,123 bytes, and the map 81 KB.
The first version copied the map to apply a difference, which was over half of the profile at 192 servers. The groups now move.

## What only processes showed

The simulator's etcd and TLS cost no CPU time, and it passed before each of these. All runs were on a machine of 32 threads that other work
already loaded with 60 or more runnable processes, or 20 in the last run, so the times are no measurements.

| Fault with 192 processes | Cause | Change and result |
| --- | --- | --- |
| A new pool had 63 servers up after a minute, 9,704 proposals of evictions, and no leader. | One transaction per join, and etcd logs the whole map of each failed one too: 637 MB for 170 commits. | A server commits its waiting neighbors' joins with its own, and retries back off by the attempt's duration. All were up after 28 maps and 13 s, with 125 MB and no eviction. |
| Idle hosts used 42% of a core and had no routes. | 384 TLS handshakes queued in one thread and timed out, and the redirects added more. | 64 attempts at a time. The next run's hosts connected and prefilled their disks. |
| The eviction of a failure domain took 24 s, and only 4 of 12 planned stops were committed in their 3 s. P1, P2 and P4 held, and **P3 and P5 were broken**, at a load of 269. | 351 proposals in one second, against an etcd whose requests time out after 0.5 s. | A suspect's neighbors propose in turn: at most 12 at once, and 48 in the first second. The next run, at a load of 190, stalled reserved disks for 5.0 s. |
| In that run, the planned stop of a domain stalled them for 19 s, and **P3 and P5 were broken** again. | A map change took about 0.45 s, so five servers left in time. The other seven exited after 3 s, and had to be evicted by an etcd that then hardly answered. | A server of a large pool tries for 30 s, and serves meanwhile. **Not run again.** |

An idle server used 5.4% of a core, 157 descriptors and 38 MiB, with two hosts.

With 48 processes in 16 domains and the proposals in turn, at a load of about 60: a domain's freeze stalled reserved disks for 1.54 s, and a planned stop for 0.27 s. P1 to P3 held, and so
did P5 in all 4,008 windows. Seven windows exceeded a limit, by 0.4% at most, while the load generator lagged by up to 36 ms. One of 12 misses during a failover had no event.

## Open

- 192 processes have met only 22% of the reservation windows, and the pool had 349 degraded groups at the end of that run. They need a machine with more cores, or 16 machines.
- The promotions of a rebuild, and the leaves of a machine's servers, still compete for one key of 100 KB. If etcd remains the bottleneck on an idle machine, store
  differences there, or let one server commit its neighbors' changes as for joins.
- A host still pings every server. Its idle CPU time at 192 servers has not been measured since the handshakes were fixed.
- The seeds have at most a few servers, so no random fault run covers neighbors, group sets or planned restarts.
