# RESTORE-8: A later restore lowered the epochs

- **Found by:** an independent test of recovery (model-labelled).
- **Symptom:** Nodes dropped the manager, and servers skipped new revocations, whose keys sorted before those already
  read.
- **Cause:** The epochs came from the backup and the clock alone.
- **Fix:** The map holds the latest restore's epoch, and the next continues above it. A restore by an earlier release
  leaves none.
- **Test:** `RestoreSafety.EachRestoreContinuesAboveTheEarlierOnes`, which also covers the skipped revocations.
- **Cost:** An optional field in the map.
