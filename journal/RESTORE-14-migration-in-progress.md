# RESTORE-14: a restore disconnects a migrating VM

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** The VM's export ended if it was the standby one, which has no token.
- **Fix:** Both hosts keep the signed ownership fields of the record, including which of them may write. Either report restores them, and the owner's decides within one attach epoch.
- **Test:** `RestoreSafety.MigrationContinuesWhateverTheOrderOfTheReports`.
- **Cost:** About 100 bytes per migrating attachment. A standby host that was removed while disconnected stands by again until the owner reports.
