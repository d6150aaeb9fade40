# SPACE-29: A restart forgot the deferred merges of tombstones

- **Found by:** a review of SPACE-21 (model-labelled). Shown in the simulator only.
- **Symptom:** 1,000 trims of holes still took 168 bytes each after a restart of the server and the return of its partner. A partner that copied such tombstones kept them too.
- **Cause:** A merge needed the range and the watermark of a request for that group, which existed only in the memory of the process that had received it.
- **Fix:** `TombstoneSweeper` replaces those records. It scans a group whenever its epoch, its `needs_tombstones` or the member's state has changed, and so after each start.
- **Why it is safe:** A request proved that the member was current at its watermark. Now etcd proves it: the sweep takes the watermarks first, and waits for a later read of the map.
  Every write below them was acknowledged before that read, so a member that is complete in that map has it.
- **Rejected:** Merging all confirmed tombstones. A ping can confirm one while an older write still waits.
- **Test:** `ScatteredTrims.TakeNoSpace*`. `TombstoneSweep.KeepsAWriteThatIsStillPending` fails without the watermark, and `KeepsAWriteThatAnEvictedServerHasMissed` without the read.
- **Cost:** A store with tombstones visits a changed group's extents once, at most 1,024 per 10 ms. Deferred merges need an etcd quorum.
- **Limit:** Watermarks are not stored. If the servers and a disk's session have all ended before the merge, it waits for that disk's next write or trim. The same 1% bounds such tombstones.
  That still breaks S1, so the bug stays open: `ScatteredTrims.TakeNoSpaceAfterARestartOfAllNodes` is an expected failure.

## Not built: the fence as a watermark

A raised fence ends the older sessions as surely as a newer watermark does, and it is stored. But a session raises it before it has replayed its log. A member that was rolled back could
then merge tombstones across the write that it lacks, and the replay would take that write for overwritten. The gain would be 64 bytes per tombstone, within the 1%. This is reasoning, and was not tested.
