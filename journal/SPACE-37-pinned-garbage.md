# SPACE-37: Overwrites during a checkpoint deadlocked a store

- **Found by:** the work on [SPACE-33](SPACE-33-checkpoint-stall.md) (model-labelled). Shown in a simulated store only.
- **Symptom:** A store with many 512 B extents accepted no write or trim again, also after a restart. That happened in 11 of 160 random runs with
  little maintenance, from 53% of the capacity. In one more, the log failed for lack of a free segment. With the fix, all 160 pass.
- **Cause:** Writes could turn all spare segments into garbage while a checkpoint ran. Only the next checkpoint releases that garbage, but none started,
  because no log followed the last one. If the index had grown since the checkpoint before, the next one might not have fitted either.
- **Fix:** Once the usage plus that garbage no longer guarantee a victim, writes also leave the room for the next checkpoint (`has_log_room`).
  While writes wait, a checkpoint starts if it fits and releases more than it pins (`is_blocked_by_pinned_garbage`).
- **Test:** `SlowCheckpointGarbageTest`. All six cases fail without the fix, three without its first part, and two without its second.
- **Cost:** Beyond that bound, writes begin to wait for the end of the checkpoint earlier. The waits of SPACE-33's tests did not grow.
  A store that is already in this state stays so if no checkpoint fits; replace its device.
