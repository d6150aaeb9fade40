# RESTORE-34: a restore freed a share that a silent host had gained from a detached disk

- **Found by:** an independent test of the fixes for restores (model-labelled). Also in 88abd4d.
- **Symptom:** 1,495 of 1,000 units in a window, while a running host reached no manager (L7).
- **Cause:** The estimated share of a disk that was detached after the backup expired, and the silent disk kept the backup's half.
- **Fix:** The estimate of a detached or deleted disk goes to the policy's other estimates at once.
- **Test:** `FreedEstimate.*` and `restore_exceeds_aggregated_limit.py --reattached`, which accepts the refusal below.
- **Cost:** While silent hosts may hold the whole limit, another disk's attachment fails and says so, as it does without a restore.
- **Limit:** If no estimate is left, the share is freed, as in RESTORE-31.
