# STALE-2: An image of an abandoned history passed as current

- **Found by:** an independent test of the store (model-labelled).
- **Symptom:** After one detected rollback, another old image passed.
- **Cause:** A rollback reuses commit counts.
- **Fix:** A position includes the epoch of the map that the process saved after its join.
- **Test:** `StaleStore.AnImageOfAnAbandonedHistoryIsDetectedWhateverItsCommitCount`.
- **Cost and limits:** Optional fields in the map and heartbeats.
