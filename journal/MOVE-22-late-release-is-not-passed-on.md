# MOVE-22: after a late release, the next change of owner waited 6 s

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 9012574 of f937350. It was not shown on processes.
- **Symptom:** Requests of a migrating disk with a limit were pending 10.1 s after the faults had ended.
- **Cause:** A late release ended the new owner's wait for its limit, but not its session's wait for read leases. If it had to stand by within those 2.2 s,
  it had never been exclusive and released nothing. The other host then waited as after a forced attachment.
- **Fix:** The release ends both waits.
- **Test:** `MigrationFault.OwnershipReturnsWithoutAWaitAfterALateRelease`.
- **Cost:** None.
