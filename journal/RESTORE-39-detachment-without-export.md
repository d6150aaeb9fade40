# RESTORE-39: a late report undid a detachment without force

- **Found by:** an independent test of the fixes for restores (model-labelled). A regression since 88abd4d.
- **Symptom:** After a restore, `disk detach --host` succeeded for a silent host, which then wrote (B2, X4).
- **Cause:** The record had no export of that host, so the command changed nothing.
- **Fix:** Without force it is refused while a host that may have the disk has not reported. Each one that succeeds is recorded, and raises the migration
  epoch of [RESTORE-38](RESTORE-38-detached-standby-host.md), so that it survives another restore.
- **Test:** `SlowRestoreSequences` and `late_report_revives_detached_host.py --detach after`.
- **Cost:** If no server knows the owner's name, a forced detachment must omit `--host`. One that names a host without an export ends the standby export of any migration that no host has reported.
