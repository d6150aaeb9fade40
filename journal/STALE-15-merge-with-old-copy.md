# STALE-15: After an accepted loss, a merge with an old copy replaced zeros

- **Found by:** an independent test of replication (model-labelled). 88abd4d has it too.
- **Symptom:** A zeroed MiB read as its old data, after the last full copy had failed during the rebuild of a server with a copy from before the loss.
- **Cause:** The zeroing of a hole left no tombstone, and a merge takes the newest version.
- **Fix:** The mark of [STALE-13](STALE-13-restored-write-replaces-zeros.md) stays in a group with an accepted loss, because an old copy may return at any time.
- **Test:** `LastCopy.AMergeWithACopyFromBeforeAnAcceptedLossDoesNotReplaceZeros`.
- **Cost:** Such a group never again skips holes in a trim, or merges tombstones.

## STALE-17, open

A sector that was neither written nor zeroed after the loss has no version, so the same merge changes it from zeros to its old data
(`merge_undoes_zeroes_after_abandon.py --skip-zeroing`). The server would have to drop its old copy before it takes a write. That was not tried:
release 88abd4d saves its map late, so the saved epoch does not prove that a copy has no later acknowledged write.
