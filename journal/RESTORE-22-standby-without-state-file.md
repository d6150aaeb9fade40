# RESTORE-22: A restore ends a migration whose standby host has lost its state file

- **Found by:** an independent review of the changed tests (model-labelled). The seeds avoid the case. It is open.
- **Symptom:** The destination's export ends, and its writes fail. The owner's continue.
- **Cause:** `RestoreReconciler::plan_reconciliation` drops a standby host that does not list the disk.
- **Why it stays:** Such a host looks like one that was detached after the backup, and the owner may have missed that detachment.
  The backup and both inventories are then equal, and the servers have the same attach epoch.
- **Failed attempt:** Keeping the host passes the test below, and fails `RestoreSafety.FencedStandbyHostWithoutAStateFileGetsNoExport`:
  a destination that was detached by force wrote again, and the running VM's writes failed.
- **Test:** `RestoreSafety.MigrationContinuesIfTheStandbyHostHasLostItsStateFile`, an expected failure.
- **Second attempt:** With the [migration epoch](RESTORE-38-detached-standby-host.md), both tests pass if a forced detachment waits for the servers. That needs a fix of MOVE-24.
