# RESTORE-18: a deleted disk is attached during the first scan

Found by an independent test of the restore's fixes (model-labelled).

- **Symptom and cause:** The guard passed a disk that was attached in the backup or purged, until the scan had delivered its revocation.
- **Fix:** The immediate report has purges too. The guard covers attached disks, and waits for the report of every server that is up.
- **Test:** `RestoreSafety.DeletedDiskIsRefusedFromTheFirstMomentOfTheNewLeader`.
- **Cost:** An attachment after a restore waits for those reports.
