# 192 servers

## Problem

With one process per drive, 16 machines of 12 drives sent 293,000 heartbeats a second, and each map change went whole to 191 servers (computed). Every server polled etcd for the whole map,
and committed its own joins, evictions and promotions. A server recorded its store position only every 750 ms, which tripled the window of an undetected rollback.

An earlier attempt, commit b3f019b, added neighbors and map differences but kept the race for the map. etcd logs the whole map of each failed transaction too: 637 MB for 170 commits. The eviction of a failure domain
took 24 s with 351 proposals in one second, and 5 s when neighbors proposed in turn, on an overloaded machine. [One committer](membership-from-reports.md) removes that cause.

## Neighbors

| Who exchanges heartbeats | Verdict |
| --- | --- |
| group partners only | A server without groups has none, and two partners may share no voter. |
| evict all servers of a machine when the observed ones are silent | Not built. Two crashed drives would evict ten healthy ones. |
| **partners, a ring through the failure domains, and the nearest indexes** | Chosen. `create_groups` pairs servers along the same ring, so the ring adds few. |

Up to 32 servers the mesh stays full. Three things had relied on it:

- **Space.** The data limit and the balancer need every server's sizes. They travel up the tree and down as one table, once a second.
- **Repairs and merges** ask servers that are no neighbors, so a connection opens on demand.
- **Positions.** One server in each block of 16 indexes records the block's positions after each round of heartbeats: 48 more commits a second at 192 servers. A block, not a machine, because that also
  helps single-server machines. Each server still writes its own key at its old rate, because hosts trim their replay logs by what that server knows etcd to hold.

The first form forwarded the table for up to 64 hops, to end loops. Seed 2000000022 never finished: after a partition, several servers took each other for their child, and each turn multiplied the table.
A hop limit bounds only a path that does not branch. A server now sends at most two tables down per second.

## Map differences

A difference has all server entries and the changed groups, as for hosts. b3f019b also omitted unchanged entries, which needs an exact base, because an entry has no revision and may change back. That would save
about 20 KB per message at 192 servers, and was left out. A server may compute the next map from its copy, so a difference carries the checksum of the whole map, and a mismatch fetches the whole map.

## Handshakes

Links gave up a TLS handshake after 2 s, and a neighbor that had just joined had 1.7 s to answer. A probe whose connection was still in its handshake counted as a lost large packet.
A link now keeps a handshake that advances, a first one may take 6 s, and only a probe on an established connection starts the search for a lossy link.

At first a new pool's handshakes could take 20 s. A frozen process looks like a slow handshake, so seed 31400076, which pauses a server just after its first join, stalled a disk for 21 s.
The measurements below are from before that limit fell to 6 s.

## Measurements

`flowdisk cluster up` with 192 servers, 16 failure domains and 40 hosts, and then `scenarios/large-pool.toml`, which freezes the committer's domain. 32 virtual cores, `TMPDIR=/dev/shm`, 3,072 groups.

| Build | Hypervisor wait, core-seconds per run | Ready after | Evictions in the start | Reserved disks stall |
| --- | --- | --- | --- | --- |
| committer and neighbors only; 3 runs | 1 to 5 | not in 60 s, on 32 busy cores | 44, 43 and 0 | not reached |
| with the handshake changes, and hosts' [connections on demand](connection-cost.md) | 2 | 12.6 s | 0 | 1.58 s |
| the same | 309 | **30.2 s** | 0 | 1.69 s |
| the same | 636 | 17.8 s | 0 | **6.05 s** |

The two changes were not measured apart, and 004b6fa was not run at this size. The servers joined in 3 to 6 maps. In the two better runs, the committer proposed the 12 evictions within 0.2 s.
The run with 6.05 s had 15 proposals over 3.7 s, and was not traced.

## Open

- The idle pool takes 7 to 9 cores. About 35 neighbors on two paths are still 54,000 heartbeats a second (computed). One path per round would halve that.
- etcd used 48 to 114 s of CPU time in each start. Until it joins, each server polls for the first map every 200 ms and reads every position record.
- The bases of merges and the servers that are short of space still commit by themselves, so a second failure during a rebuild has one proposer per base.
