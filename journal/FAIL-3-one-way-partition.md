# FAIL-3: a one-way partition blocks reads

Found by independent tests of replication and of client histories (model-labelled).

- **Symptom:** A server whose outgoing connections were dropped, etcd's included, stayed up and held reads without bound.
- **Cause:** It had no read lease. Its peers got their heartbeat replies, and only the server itself could have proposed its eviction.
- **Fix:** A peer that answers, but whose own heartbeats have not arrived for 14 rounds, is suspected, and has no vote.
- **Test:** `Partition.PeersEvictAServerThatReachesNeitherThemNorEtcd`.
- **Cost:** None known.
