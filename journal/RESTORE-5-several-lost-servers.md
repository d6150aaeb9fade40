# RESTORE-5: Two lost servers gave stale reads silently

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** 32 of 48 reads were stale.
- **Cause:** Only the lost servers had the newest map and the data.
- **Fix:** That data is gone, so the restore needs `--accept-data-loss`.
- **Test:** `RestoreSafety.TwoLostServersMayHaveHeldBothCopies`.
- **Cost:** A script that names several lost servers needs the option.
