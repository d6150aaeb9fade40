# STALE-4: A refused image passed at its next start

- **Found by:** an independent test of recovery (model-labelled).
- **Symptom:** A refused image passed at its next start.
- **Cause:** Purges before the join raised its commit count.
- **Fix:** Revocations and maintenance change the store only after the join, and [the store defers its own writes](STALE-6-shared-volume.md).
- **Test:** `StaleStore.ARefusedImageCommitsNothing`.
- **Cost and limits:** None known.
