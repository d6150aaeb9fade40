# FAIL-39: a read that waited for an unfenced group blocked a write to an available one

- **Found by:** a script for a limit that the journal admitted (model-labelled).
- **Symptom:** Both servers of some groups are down, and the agent restarts. A read spans such a group and an available one, and a later write to the latter gets no reply (P3).
- **Cause:** A write overtakes a read once that has stalled, and only the replicator reported a stall. This read waited in the session, for its group's fence.
- **Fix:** The session reports it while the map has no live data for that group. Reporting every wait for a fence would let writes overtake healthy reads during the 2.2 s of a takeover.
- **Cost:** None beyond that of any stalled read.
- **Test:** `UnfencedGroup.ItsReadBlocksNoWriteToAnAvailableGroup`, in which 0 of 40 writes completed before, and `unfenced_read_blocks_healthy_write.py`.
