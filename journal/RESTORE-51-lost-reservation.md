# RESTORE-51: a restore ends a recovered disk's reservation

Found by an independent test of the operator's tools on a real cluster (model-labelled).

- **Symptom:** A disk with a snapshot was deleted at the time of the backup, and then recovered and attached. After the restore its reservation was 0.
- **Cause:** The restore lists such a disk without its reservation and policy, and the reconciler took an attachment's rates only for a disk without a record.
- **Fix:** That record has no `policy_revision`, like one from an attachment. The reconciler adopts the rates and the aggregated policy for both.
- **Cost:** None known.
- **Test:** `RestoreIdentity.DeletedDiskOfTheBackupKeepsTheRatesOfItsAttachment`.
