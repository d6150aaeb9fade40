# FAIL-2: an isolated rack or server evicts the healthy ones

Found by an independent test of replication (model-labelled).

- **Symptom:** A rack without its storage networks marked the other rack down, as did one isolated server after a pause of etcd. I/O waited until the fault ended.
- **Cause:** Two halves both had a quorum, and the first commit won. A minority acted after 2 s, whether or not the majority had been able to commit. Hosts played no part.
- **Fix:** A [contested eviction](../docs/protocol.md#contested-evictions) waits by the share of hosts that return an echo, and counts only time in which etcd answers. The wrong outcome
  must be prevented: once the isolated side is the group's only members, it may have acknowledged writes, and no merge can replace it.
- **Test:** `Partition.AnIsolated*`, `Partition.AServerThatIsIsolatedWithTheHosts*`, `Partition.AnOutageOfAllStorageNetworksEvictsNoServer`, `EvictionChoice.*Contest*`.
- **Cost:** A silent half of the pool is evicted one round of heartbeats later, 3 s later if half of the hosts fell silent with it, 6 s later without connected hosts,
  and only after their connections have timed out if all of them fell silent. Refused connections are handled as before.
- **Still open:** If hosts reach both sides and each side has the last copy of some group, neither can serve the pool, and they evict each other in turn. That needs a relay between servers.
