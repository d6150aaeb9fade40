# RESTORE-33: a late report revived a destination that was detached by force

- **Found by:** an independent test of the fixes for restores (model-labelled). A regression since 88abd4d.
- **Symptom:** After a restore and `disk detach --host DESTINATION --force`, the destination wrote again, and the source read that write (B2, X4).
- **Cause:** The record did not say what an operator had done since the restore. [RESTORE-32](RESTORE-32-late-owner-undoes-migration-step.md) inferred it from the generations, which works only within one attach epoch and one migration.
- **Fix:** Until its next attach epoch, a restored disk records each detachment and forced attachment with its revision. The reconciler applies those, and a later start of a migration, to every older report.
  A forced attachment to the owner waits for its report. The reconciler also keeps the previous epoch of an owner with a pending renewal, as in AGENT-6.
- **Test:** `LateMigrationReport.*`, `PendingRenewal.FailsNoWriteAtARestore` and `late_owner_undoes_migration_step.py --step detach --change reads`.
- **Cost:** One optional field in the record. A late report lists the detached host as fenced again, until another detachment.
- **Limit:** A migration that began after the restore still ends if a report shows that its source had lost the disk, because that VM may be fenced.
