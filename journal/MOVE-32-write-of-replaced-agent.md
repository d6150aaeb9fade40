# MOVE-32: a write that a second agent process had fenced ran again

- **Found by:** an independent test of vhost-user and migrations, on processes (model-labelled). [MOVE-25](MOVE-25-outdated-renewal.md) had named it from reading.
- **Symptom:** An agent freezes within write A. A replacement with its credentials writes B, and a migration begins. The first agent continues, gets the disk back and writes A again.
- **Cause:** A move of the disk counted as the explanation of the fence. Only `writer_export_generation` failed such a write, and both processes have one generation.
- **Fix:** The leader numbers each host's connections, and the agent confirms its number before it applies the attachments. A new connection learns the latest confirmed number.
  If that is later than the process's own, it repeats no write that it has dispatched so far.
- **Rejected (by reading):** The servers' refusal names no fence, and the migration's fence has replaced that of the second process. `is_predecessor_released` shows that process only if it still runs at the migration.
  Failing each fenced write after a reconnection would bring back the `EIO` of MOVE-25.
- **Cost:** One message each way per connection. An agent or a manager of 0.3.0 ignores it.
- **Test:** `ReconnectionAfterFence.*` and `migration_repeats_write_of_replaced_agent.py`.

## MOVE-36: the leader does not know the second process

- **Fix:** A connection's number is now a revision, which grows across leaders, and etcd has each host's latest confirmed one. A status report confirms a connection too, because an agent of 0.3.0 returns no number.
- **Result:** `--new-leader` and `--released-replacement` read A, B, B in one run each. The second read A, B, A before.
- **Cost:** One key for each host, which 0.3.0 ignores. One write for each connection of a host that has disks, in transactions of up to 127, and one more read for a new leader. No attachment waits for it.
- **Failed:** Counting that write as a change of the metadata. A mere election in an outdated etcd then made the nodes refuse the current one (`ElectionInOutdatedEtcd.*`).
- **Rejected, by reading:** Failing the fenced writes after each change of the leader, or after a restore. A healthy VM would get `EIO` in a migration, or at the restore's new attach epoch beside an unavailable group.
  A record on the servers: only the fence is durable, and the migration's destination replaces it.
- **Open:** No manager learns of a second process that runs from a copy of the state directory while none leads (`--no-manager`). By reading, the record is also missing if the leader ran 0.3.0,
  failed before its commit, or a restore has returned an older one. The first process must have had a connection before. A write that the socket holder passes on after its crash is repeated.
