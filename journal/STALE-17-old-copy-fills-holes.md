# STALE-17: After an accepted loss, a merge with an old copy filled holes

- **Found by:** the work on [STALE-15](STALE-15-merge-with-old-copy.md) (model-labelled).
- **Symptom:** A lost MiB read as zeros, and after two further failures as its old data, without a write.
- **Cause:** A server with a copy from before the loss became a substitute, and then a part of a merge. A hole has no version, so the old data won.
- **Fix:** The map records the epoch of the loss. A server whose saved map is older drops its copy before it saves the new map, and so before
  any later write. It keeps a copy that the map counts on for an earlier epoch. Earlier releases save their map late, so without
  `saving_incarnation` in the label it also keeps one that the map counts on for any epoch before its join.
- **Test:** `LastCopy.AMergeWithACopyFromBeforeAnAcceptedLossDoesNotFillHoles`, `LastCopy.ARestartDropsNoWriteFromAfterAnAcceptedLoss`, and
  `merge_undoes_zeroes_after_abandon.py --skip-zeroing`, which held in 3 of 3 runs. No test covers the rule for an earlier release's label.
- **Cost:** That server copies the whole group again, and its old copy repairs no damaged sector. The map and the label each have an optional new field.
- **Limit (from reading):** A loss that an earlier release accepted has no epoch, and a server that runs such a release after the loss keeps its copy.
