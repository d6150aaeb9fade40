# RESTORE-53: `orphan delete` destroys a clone before all scans

Found by an independent test of restores on a real cluster (model-labelled).

- **Symptom:** The only server that had reported knew the origin, but not its clone. The origin's deletion succeeded, and the clone was unreadable for good.
- **Cause:** The deletion checked for clones without requiring complete scans, as the recovery does.
- **Fix:** It requires them, also with `--force`.
- **Cost:** No orphan can be deleted while a group is unavailable.
- **Test:** `RestoreIdentity.OrphanCannotBeDeletedBeforeEveryScan`.
