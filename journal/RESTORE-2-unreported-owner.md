# RESTORE-2: A running VM's disk was deleted or taken

- **Found by:** an independent test of recovery (model-labelled).
- **Symptom:** With the agent down during a restore, a purge of its VM's disk succeeded.
- **Cause:** The manager took a later fence for a detachment.
- **Fix:** Servers report unrevoked fences. Deletion and unforced attachment are refused until that host has reported.
  Waiting for all hosts would block unrelated VMs, and is only the fallback without every server's report.
- **Test:** `RestoreSafety.DiskOfAnUnreportedOwnerIsNeitherDeletedNorTaken`.
- **Cost:** A new optional control message. With old servers, any disconnected host blocks those changes of restored
  disks.
