# MOVE-3: one write is applied twice

Found by an independent test of the host agent (model-labelled).

- **Symptom:** The destination read A, wrote B, and later read A again.
- **Cause:** After a fence the source ran completed and dispatched writes again in its next session.
- **Fix:** A completed request keeps its result, and only its reply waits. A dispatched write runs again only if no other host has been allowed
  to write, and otherwise fails.
- **Test:** `PausedMigrationSource.AppliesItsWriteOnce`.
- **Cost:** A write that is in doubt when the destination first writes gets `EIO`.
