# STALE-18: a merge served a rolled-back store although the current copy was running

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 7012210 of f937350. It was not shown on processes.
- **Symptom:** A read returned the contents from before an acknowledged write.
- **Cause:** A server restarted on an image that lacked its last 12 ms, which no recorded position reveals. Its partner had just been evicted for a fault that had ended,
  answered heartbeats, and rejoined 2 s later. The merge had started after 20 ms.
- **Fix:** The base delays a merge by up to 2.5 s while the awaited servers answer it and report no device problem.
- **Failed attempt:** One wait for each membership stalled I/O without end. A server that cannot open connections rejoins every 2 s, and removes the members that it does not reach.
  There is now one wait until the group has two complete copies again.
- **Test:** `RollbackBeforeMerge.*`.
- **Cost:** In 72 simulated runs with 3 to 5 servers, a server could not open connections or was cut off from its peers during another's catch-up. The longest stall rose from 4.8 s to 7.7 s.
- **Limit:** If the partner stays away, or is evicted after the image has rejoined as a full copy, the assumption of the [fault model](../docs/protocol.md#fault-model) applies.
  [STALE-1](STALE-1-recent-image-passes.md) says why.
  D4 makes no such exception, so this became [STALE-19](STALE-19-host-replays-recent-writes.md).
