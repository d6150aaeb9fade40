# RESTORE-36: an attachment without force fenced a silent source after a restore

- **Found by:** an independent test of the fixes for restores (model-labelled). Also in 88abd4d.
- **Symptom and cause:** The source had become the owner while paused, so no server had its session, and the disk looked detached (O27).
- **Fix:** `check_no_unreported_migration` refuses while the servers know a migration that the record lacks. See [RESTORE-38](RESTORE-38-detached-standby-host.md).
- **Test:** `SlowRestoreSequences` and `restore_with_silent_standby.py --case source`.
- **Cost:** The servers do not know that migration's hosts. A disk that migrated and was detached after the backup needs `--force` while any host is disconnected.
