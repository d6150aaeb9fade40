# MOVE-32: a write that a second agent process had fenced ran again

- **Found by:** an independent test of vhost-user and migrations, on processes (model-labelled). [MOVE-25](MOVE-25-outdated-renewal.md) had named it from reading.
- **Symptom:** An agent freezes within write A. A replacement with its credentials writes B, and a migration begins. The first agent continues, gets the disk back and writes A again.
- **Cause:** A move of the disk counted as the explanation of the fence. Only `writer_export_generation` failed such a write, and both processes have one generation.
- **Fix:** The leader numbers each host's connections, and the agent confirms its number before it applies the attachments. A new connection learns the latest confirmed number.
  If that is later than the process's own, it repeats no write that it has dispatched so far.
- **Rejected (by reading):** The servers' refusal names no fence, and the migration's fence has replaced that of the second process. `is_predecessor_released` shows that process only if it still runs at the migration.
  Failing each fenced write after a reconnection would bring back the `EIO` of MOVE-25.
- **Cost:** One message each way per connection. An agent or a manager of 0.3.0 ignores it.
- **Open (MOVE-36):** The leader does not know a second process that has ended before its election (`--new-leader`). From reading, nor one that is of 0.3.0, or that runs from a copy of the state directory without a manager.
  The first process must have had a connection before. A write that the socket holder passes on after its crash is repeated.
- **Test:** `ReconnectionAfterFence.*` and `migration_repeats_write_of_replaced_agent.py`.
