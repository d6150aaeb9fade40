# MOVE-12: bulk creations stall a migrated VM

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** The destination's first write waited behind every queued bulk creation.
- **Cause:** The catalog had one queue of changes.
- **Fix:** A transfer overtakes the queue. It also runs between the transactions of a change that writes only the records of other disks.
- **Test:** `MigrationUnderLoad.TransferOvertakesABulkCreation`.
- **Cost:** None known. A transfer still waits for one running change that writes its disk, a policy or a revocation.
