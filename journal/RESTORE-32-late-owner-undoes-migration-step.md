# RESTORE-32: an owner's late report undid the start or the end of a migration

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 7026132 of f937350. A search for the same mistake found the second symptom.
- **Symptom:** After a restore, the export of `disk attach --migrate` ended, and its VM hung. A destination wrote again after `disk detach --force`, and the running VM's writes failed.
- **Cause:** The owner reported after the command. A resize or any other revision since the backup made its attachment newer than the record, so its state of the migration replaced the operator's.
- **Fix:** Within one attach epoch, the record keeps a standby export that is newer than the reported attachment, and does not take back one that it has ended.
- **Test:** `LateInventory.*`, and `operator/late_owner_undoes_migration_step.py` on processes.
- **Cost:** None.
