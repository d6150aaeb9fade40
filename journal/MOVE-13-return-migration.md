# MOVE-13: a VM that migrates back gets `EPERM`

Found by an independent test of the host agent (model-labelled). A regression from [MOVE-1](MOVE-1-source-overwrites.md).

- **Symptom:** A VM had only read on its new host when it migrated back to a source that was not detached. Its first write revoked that export.
- **Cause:** The order of the export generations gives a migration's direction, and `attach --migrate` returned the source's old export.
- **Fix:** `attach --migrate` first detaches a source that is not revoked yet, with the check for clients of any detachment. The new export has the later generation.
  With a client it refuses, because the manager cannot tell a running VM from the stopped QEMU of a completed migration.
- **Test:** `MigrationFault.MigrationBackBeforeTheFirstWriteGetsANewExport`; `return_migration_gets_eperm.py`.
- **Cost:** That refusal, and one more transaction.
