# SPACE-16: reads waited for a full substitute

Found by an independent test of the admitted stalls (model-labelled).

- **Symptom:** An overwrite waited for a full substitute (SPACE-17). After a restart of the agent, reads of its range waited too.
- **Cause:** The write was in doubt, so the new session had to rewrite the range on every member. The substitute refused that as new data.
- **Fix:** The rewrite has `kIoFlagRepairWrite`, and may use the store's reserve for overwrites, from 109% to 111% of the capacity.
- **Test:** `Space.ARestartedHostReadsTheRangeOfAWriteThatWaitedForAFullSubstitute`. The read of `second_loss_stalls_overwrites.py` completes.
- **Cost:** Less of that reserve is left for overwrites. The host and the server must both be upgraded; older servers ignore the bit on a write.
