# SPACE-23: Overwrites that waited for space blocked their disk's reads and trims

- **Found by:** a review of SPACE-17 (model-labelled). 88abd4d has it too.
- **Symptom:** With 2 MiB of overwrites waiting for a full substitute, reads and a trim of other sectors got no reply. That trim would have made room.
- **Cause:** The refused fragments filled the flow's window. In a queue of over 1 MiB only the oldest request may pass it, and that was such a write.
- **Fix:** While all fragments in flight are writes that a full server has refused, reads, trims and block status overtake the queued writes, and ignore the window.
- **Rejected:** Taking refused writes out of the window. A disk could then have 40 MiB in doubt, and resend it ten times a second.
- **Test:** `WritesWithoutSpace.BlockNoReadOrTrimOfOtherSectors`, `waiting_overwrites_block_reads.py`.
- **Cost:** Such requests run one fragment at a time.

## What remains of SPACE-17

A request that overlaps a waiting write still waits, and so does a whole trim that covers one. A host cannot abandon a write that has a sequence, and the complete member has
already stored it, so a read would need that member's retained version, which may be dropped. Waiting writes can also use up their disk's request memory or their client's queue.

A trim that overlaps a waiting read of its connection waits too, as the simulator shows over both sockets. Letting it pass would change the documented order of overlapping requests.
