# SPACE-15: a smaller added server gave `ENOSPC`

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** After `server add` of a server of half the size, 568 of 2,336 new writes got `ENOSPC` at 61% of the capacity.
- **Cause:** The server got an equal number of groups, and filled its store before it gave some away. It copied before its first review of the space.
  That review then added the growth of its own groups, from nothing, to every peer, so for a second no peer seemed to have room.
- **Fix:** Copies that would exceed the data limit start only after a review that finds no group to move. A server that is copying adds its growth only to peers that copy too.
  The first change alone left 49 errors.
- **Test:** `Space.ASmallerAddedServerDoesNotMakeThePoolFull`.
- **Cost:** Such copies start up to 0.6 s later, or 1.1 s if groups move. They wait for etcd while a move is due.
