# FAIL-9: a rack behind a firewall that sends resets evicted the healthy rack

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** A refused connection counted as the proof of an exit, so the eviction was not contested, and the first commit won, as in FAIL-2.
- **Fix:** Refusals are contested like silence. Only the delay after a join does not apply to them.
- **Test:** `Partition.ARackThatReachesNoHostEvictsNoServerForRefusedConnections`. It replaces the assertion in `EvictionChoice` that exits end a contest.
- **Cost:** If half of the servers exit, their eviction takes one more round of heartbeats, or 6 s without a connected host. It waits while all connected hosts are silent.
