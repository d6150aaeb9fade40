# RESTORE-49: a scan's report is dropped behind 4 MiB of layer states

Found by an independent test at scale on a real cluster (model-labelled).

- **Symptom:** With 12,000 clones of the 32nd generation, no snapshot or orphan returned from a restore.
- **Cause:** `ManagerLink::send` drops a message while 4 MiB are queued. The layer states filled the queue, so the final report was lost.
- **Fix:** A scan sends all its messages with `send_bulk`, in one task, so the final report proves the others. It omits the ancestors of the disks that the manager knows, which were most of the bytes.
- **Rejected:** Pacing the pages would let a reconnection lose a middle page, and would need page numbers. The suspected release of a layer in use had another cause, [RESTORE-52](RESTORE-52-truncated-ancestors.md).
- **Cost:** A server holds one whole report in its send queue.
- **Test:** `RestoreIdentity.ScanCompletesWithLargeLayerStates`.
