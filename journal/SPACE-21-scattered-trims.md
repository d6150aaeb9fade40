# SPACE-21: Scattered trims of holes filled the pool

- **Found by:** the work on [SPACE-20](SPACE-20-trims-of-holes.md) (model-labelled). The fix of [STALE-13](STALE-13-restored-write-replaces-zeros.md) caused it.
- **Symptom:** After a restart of the pool without one server, 8,192 trims of an empty disk took 63 MiB for good. New writes failed, and a deleted disk was purged.
- **Cause:** A group with `needs_tombstones` merged no tombstones across a gap, a backfilling member merged none, and neither did so later. The purger counted them as data.
- **Fix:** A server notes the range and the watermark of each merge that it cannot do, and does it once it is complete and the mark has ended.
  While tombstones take over 1% of its capacity, the mark defers nothing. Tombstones that await a merge cause no purge.
- **Rejected:** Omitting tombstones beyond that bound, because a restored write would replace zeros again. Holding such trims until the server returns, which breaks B3 after an ordinary fault.
- **Test:** `ScatteredTrims.*`, `LongRetention.TombstonesOfABackfillingServerPurgeNothing`, `trims_of_holes_fill_pool.py --scattered`.
- **Cost:** Beyond that 1%, a write that an undetected rollback has lost stays lost and unreported if it lies between two tombstones with no data between them.
  Such a rollback is outside the fault model. Deferred merges bypass the device queue, and visit at most 4,096 extents per 20 ms. One optional report field.
- **Later:** The sweep of [SPACE-28](SPACE-28-backfill-tombstones.md) and [SPACE-29](SPACE-29-forgotten-merges.md) replaced the noted ranges.
- **The rollback, simulated:** The write is lost if the partner is down, which the [fault model](../docs/protocol.md#fault-model) excludes, as that of 88abd4d did.
  With the partner up, it survives (`ScatteredTrims.BeyondOnePercentHideNoRolledBackWriteOfAnAvailablePartner`).
