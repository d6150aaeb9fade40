# MOVE-26: a restarted source repeated a write over the destination's

Found by an independent test (model-labelled), after [VM-30](VM-30-resend-equals-new-write.md) had made the agent repeat NBD writes. vhost-user had the same gap.

- **Symptom:** The source's agent crashed with write 1 applied and unanswered. The destination read 1, wrote 2 and was detached. The restarted source repeated write 1 over 2, with success (P2).
- **Cause:** The fix of MOVE-3 fails the writes that the pipeline has when it learns that another host has written. A write that was still in the socket holder, or in the ring of a stopped guest, came later and counted as new.
  An agent without its state file never saw the change at all.
- **Fix:** The front ends mark a repetition. The [stored write access](VM-54-write-access.md) has the latest foreign writer's generation, and a flag that is set when that rises. While it is set, a repeated write gets `EIO`.
  The writer's first new write clears it, unless an earlier write of that connection is still unanswered.

| Option | Result |
| --- | --- |
| The generation beside each request, in the NBD log and the inflight region | Not built. It changes two formats, and the region's per-request words are shared with 0.2.1. |
| A flag per connection | Not needed: only the writer can have applied a write that may still be repeated. |
| One flag, cleared at the next successful write | That write would get `EIO` if it was in flight at a crash, however long after the migration. A success of an earlier write would also clear it too soon. |
| **One flag, cleared before a new write** | Chosen. |

- **Tests:** `WriteIsNotRepeatedAfterAnotherHostHasWritten`, `OnlyReadsAndNewWritesRunAfterAnotherHostHasWritten` and `restart_repeats_write_after_aborted_migration.py`.
- **Cost:** Two replacements of the `.writer` file per migration whose destination writes. As for MOVE-3, a repeated write fails even if it had not been applied.
  An agent that has lost both its state file and its socket directory fails the writes in flight of a disk that has had such a migration.
- **Limit:** An NBD client that must reconnect does not mark its resends; see VM-30.
