# RESTORE-11: orphans vanish after devices are replaced

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** The list became empty and health `ok`. A server was scanned only when it connected, before it had copied any data.
- **Fix:** A server is scanned again once it has finished copying new groups. The list counts as complete only if the scans cover every group.
- **Test:** `RestoreSafety.OrphanStaysListedAfterEveryDeviceIsReplaced`.
- **Cost:** In a pool that was ever restored, one scan of each receiver after a rebuild.
