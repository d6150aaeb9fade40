# STALE-15: After an accepted loss, a merge with an old copy replaced zeros

- **Found by:** an independent test of replication (model-labelled). 88abd4d has it too.
- **Symptom:** A zeroed MiB read as its old data, after the last full copy had failed during the rebuild of a server with a copy from before the loss.
- **Cause:** The zeroing of a hole left no tombstone, and a merge takes the newest version.
- **Fix:** The mark of [STALE-13](STALE-13-restored-write-replaces-zeros.md) stays in a group with an accepted loss, because an old copy may return at any time.
- **Test:** `LastCopy.AMergeWithACopyFromBeforeAnAcceptedLossDoesNotReplaceZeros`.
- **Cost:** Such a group never again skips holes in a trim, or merges tombstones across a gap.
