# RESTORE-24 and RESTORE-26: a recovered orphan forgets its history

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** A recovered orphan was deleted, and after a second restore its name attached it in place of a later disk (RESTORE-24). A fenced host that returned renamed one (RESTORE-26).
- **Cause:** Its record started with the attach epoch 0 and the deletion count 0. The servers dropped a revocation with a lower epoch together with its count,
  and the manager took the fenced host's attachment for a later one.
- **Fix:** A server keeps the highest epoch and the highest count separately. A recovery, attachment or deletion copies the servers' count into the record.
  A recovery also copies the epoch of a revoked attachment.
- **Test:** `RestoreSafety.DeletionOfARecoveredOrphanNeedsForce`, `RecoveredOrphanKeepsCountingItsDeletions` and `FencedHostDoesNotRenameARecoveredOrphan`.
- **Cost:** A disk that a manager of 88abd4d has recovered from a later deletion may need `--force` once after a restore.
