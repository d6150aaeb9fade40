# AGENT-6: the end of a migration failed the owner's writes

- **Found by:** a sweep of simulator seeds (model-labelled). It was not shown on processes.
- **Symptom:** A write of the running VM got `EIO`.
- **Cause:** An agent that had lost its state file asked for a new attach epoch, and the answer was delayed. The standby host's detachment then revoked the epoch that the owner still used.
  An agent cannot tell that from the fence of another process of its host, so it does not repeat its writes.
- **Fix:** The disk's record marks a renewed epoch. A detachment or forced attachment that keeps the owner revokes only the epochs before its previous one, which include all of the standby host's.
- **Test:** `MissedRenewal.*`.
- **Cost:** One optional field in the record.
