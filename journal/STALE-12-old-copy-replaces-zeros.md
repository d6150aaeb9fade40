# STALE-12: After an accepted loss, an old copy replaced acknowledged zeros

- **Found by:** an independent test of the fixes (model-labelled). The fix of [STALE-1](STALE-1-recent-image-passes.md) caused it.
- **Symptom:** After `server abandon --accept-data-loss` and a write-zeroes, an old image or an undrained server brought old data back.
- **Cause:** The group's `has_accepted_loss` ended once its members were complete. A copy from before the loss then offered its versions,
  and a write-zeroes of a hole leaves no tombstone.
- **Fix:** The flag stays, because an image may return at any time. The test also showed an older fault: the returning copy kept
  such versions if their session still ran, so the two copies differed. A synchronization now replaces those that were confirmed before its scan.
- **Test:** `LastCopy.AnImageFromBeforeAnAcceptedLossDoesNotReplaceZeros`.
- **Cost:** In such a group a partner no longer restores the writes of an undetected rollback, as in release 88abd4d. Keeping the epoch of
  the loss, and of each copy's last synchronization, would allow that again.
