# RESTORE-19: a disk that was purged before its first attachment returns

Found by an independent test of the restore's fixes (model-labelled).

- **Symptom and cause:** It hid its successor and read as zeros. Its purge wrote no revocation.
- **Fix:** Every purge writes one.
- **Test:** `RestoreSafety.PurgeOfAnUnusedDiskIsRecovered`.
- **Cost:** Such a disk leaves one key in etcd and one fence on each server, as every other does.
