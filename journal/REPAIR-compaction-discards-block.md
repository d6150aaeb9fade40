# Compaction gives up an unreadable block (open)

Found by a reading of the code. A transiently unreadable block became a lost marker.

- **Cause:** The log needs whole free segments, and took a damaged one when space was low.
- **Fix:** It now does so only when writes wait and no checkpoint would free a segment. That narrows the case, and does not remove it.
- **Test:** `UnreadableBlockTest.IsKeptWhileACheckpointCanFreeSegments`, which was not shown to fail before.
- **Cost:** None measured.
