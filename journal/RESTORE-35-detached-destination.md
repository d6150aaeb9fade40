# RESTORE-35: a detached destination got its export back after a restore

- **Found by:** an independent test of the fixes for restores (model-labelled). Also in 88abd4d.
- **Symptom and cause:** The forced detachment of the source made the backup's standby host the owner, although that migration had ended (C2, X4).
- **Fix:** The servers' migration epoch ends the backup's migration. See [RESTORE-38](RESTORE-38-detached-standby-host.md).
- **Test:** `SlowRestoreSequences` and `restore_with_silent_standby.py --case revived`.
- **Cost:** The backup's standby host counts as fenced.
