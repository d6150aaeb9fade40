# RESTORE-16: a returning host revives a purged disk

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** Servers report the purges of the catalog's disks only, and nobody asked again after an inventory had added one.
- **Fix:** An inventory with an unknown disk starts new scans.
- **Test:** `RestoreAfterPurge.ReturningHostDoesNotReviveAPurgedDisk`.
- **Cost:** The disk is listed until the scan ends.
