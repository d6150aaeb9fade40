# RESTORE-13: `--force` overlooks a host that has not reported

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** `detach --force` succeeded while the VM kept writing. Forced steps looked only at the restored record.
- **Fix:** They plan against the owner that the servers report, and revoke every attach epoch from before the restore.
- **Test:** `RestoreSafety.ForcedDetachmentFencesAnUnreportedOwner`.
- **Cost:** An unforced detachment of such a disk is refused. A host whose name no server knows is fenced, but not listed.
