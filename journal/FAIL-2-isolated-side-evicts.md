# FAIL-2: an isolated rack or server evicts the healthy ones

Found by an independent test of replication (model-labelled).

- **Symptom:** A rack without its storage networks marked the other rack down, as did one isolated server after a pause of etcd. I/O waited until the fault ended.
- **Cause:** Two halves both had a quorum, and the first commit won. A minority acted after 2 s, whether or not the majority had been able to commit. Hosts played no part.
- **Fix:** A contested eviction ([since replaced](membership-from-reports.md)) waits by the share of hosts that return an echo, and counts only time in which etcd answers. The wrong outcome
  must be prevented: once the isolated side is the group's only members, it may have acknowledged writes, and no merge can replace it.
- **Test:** `Partition.AnIsolated*`, `Partition.AServerThatIsIsolatedWithTheHosts*`, `Partition.AnOutageOfAllStorageNetworksEvictsNoServer`, `EvictionChoice.*Contest*`.
- **Cost:** A silent half of the pool is evicted one round of heartbeats later, 3 s later if half of the hosts fell silent with it, 6 s later without connected hosts,
  and only after their connections have timed out if all of them fell silent.

## Hosts reach both sides

- **Symptom and cause:** If each side had the last copy of some group, the evicted side was needed, rejoined all its groups, and was evicted again with a longer delay.
- **Fix:** Writes need no link between servers; only read leases and copies within a group do. A needed server lists in the map the peers that it cannot reach although most hosts do.
  Placement keeps such servers in different groups, and they do not evict each other while most hosts reach the other. The list changes only who is a member, on which safety does not depend.
- **Test:** `Partition.IoContinuesIfHostsReach*`, `Partition.ASideThatHostsNoLongerReachIsEvicted`. `partitioned_halves_evict_each_other.py` stalled for 23.5 s before, and 2.4 s after.
- **Cost:** Both copies of a group stay on one side, even in one failure domain, until the partition ends. A side with one server takes no writes. A server that is evicted meanwhile and
  not needed stays out. Two optional fields; with older hosts or servers the sides evict each other as before.
