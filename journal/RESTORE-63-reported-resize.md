# RESTORE-63: A second restore truncated a size that the first had taken from the host

- **Found by:** an independent test of the fix of [RESTORE-58](RESTORE-58-truncated-orphan.md), on processes (model-labelled).
- **Symptom:** etcd was lost just after a resize. The first restore recovered 16 MiB from the host. After a detachment, the second listed 8 MiB.
- **Cause:** The reconciliation raised the size without telling the servers.
- **Fix:** In a finalized pool, such a disk counts as resized, and its revocation has the size. So does a disk that the backup lacks.
- **Cost:** The servers store a label for each of those disks.
- **Tests:** `RestoreIdentity.SizeThatOnlyAHostHasReportedOutlastsTheNextRestore` and `second_restore_truncates_reported_resize.py`.
