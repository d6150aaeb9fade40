# SPACE-20: A trim of holes filled the pool

- **Found by:** an independent test of replication (model-labelled). The fix of [STALE-13](STALE-13-restored-write-replaces-zeros.md) caused it.
- **Symptom:** After a restart of the pool without one server, a trim of an empty disk of 3 TiB took 71 MiB. New writes failed, and a deleted disk was purged.
- **Cause:** A group with `needs_tombstones` stored a tombstone for each step, and merged none.
- **Fix:** It merges adjacent tombstones, if this process has stored them in the current group epoch. Every write that a rollback has lost precedes those.
- **Rejected:** Merging all adjacent tombstones. One from the image would get a newer version, and hide the lost write that had replaced it.
- **Test:** `StaleStore.AdjacentTrimsOfHolesAreMergedWhileThePartnerIsDown`, `StaleStore.ATombstoneOfTheImageIsNotMergedOverAWriteThatThePartnerRestores`, `trims_of_holes_fill_pool.py`.
- **Cost:** In each epoch of a marked group, a disk's first trim scans its extents there, and keeps one version in memory. Trims still visit holes.

Trims with gaps between them remained as [SPACE-21](SPACE-21-scattered-trims.md).
