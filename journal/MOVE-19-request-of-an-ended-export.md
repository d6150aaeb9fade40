# MOVE-19: a deposed VM's write revoked the running VM's write access

Found by simulator seed 2023871 at commit 9903099 (model-labelled). 88abd4d has no such access.

- **Symptom:** The source of a migration got `EPERM`, although the destination had not written.
- **Cause:** A host missed both a forced attachment elsewhere and the start of a migration back to itself. Its old export still asked for the ownership, and the manager gave the write access to the new one.
- **Fix:** `MigrationArbiter::can_grant` gives write access only after the host has reported its current export. Reports and requests share a connection, and hosts repeat their requests.
- **Test:** `MigrationFault.AWriteOfAnEndedExportGivesItsSuccessorNoWriteAccess`.
- **Cost:** After a change of the leader, a destination's first write waits for its host's report.
