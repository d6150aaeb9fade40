# RESTORE-15: a recovered disk is taken for a deleted one

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** Its attachment was refused, because the mark of a deletion had no order against the backup.
- **Fix:** The count of [RESTORE-12](RESTORE-12-released-name.md).
- **Test:** `RestoreSafety.DeletionBeforeTheBackupIsForgotten`.
- **Cost:** None known.
