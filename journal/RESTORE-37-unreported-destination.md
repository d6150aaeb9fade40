# RESTORE-37: a forced detachment of the source after a restore ended the destination's export

- **Found by:** an independent test of the fixes for restores (model-labelled). Also in 88abd4d.
- **Symptom and cause:** The record lacked the migration, so the whole disk was detached, and the destination's late report was ignored (O27, C2).
- **Fix:** That report makes the destination the owner, if the servers confirm its migration. See [RESTORE-38](RESTORE-38-detached-standby-host.md).
- **Test:** `SlowRestoreSequences` and `restore_with_silent_standby.py --case destination`.
- **Cost:** None known.
