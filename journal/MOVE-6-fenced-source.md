# MOVE-6: the running VM gets `EIO` in a migration

Found by independent tests of the host agent, histories and guests (model-labelled).

- **Symptom:** A source that missed the order to stand by failed the VM's requests.
- **Cause:** The agent took every fence outside a drain for a forced attachment.
- **Fix:** A fenced host holds its requests. A rule that depends on `is_migrating` would miss a source that was cut off before the migration began.
- **Test:** `MigrationFault.FencedSourceWaitsForTheManagerAcrossARestart` and `SourceThatMissesAnAbortedMigrationContinues`.
  `HostAgentTest.FencedDiskFailsRequestsAndStaysFencedAfterARestart` asserted the error, and now asserts that no reply is sent.
  `SlowFencing.APausedHostCompletesNoNewRequestAfterItsDisksMoved` counted errors as proof of the fence. It now checks that each export is fenced,
  and that a new read and write on each old socket do not succeed.
- **Cost:** After a forced attachment, the old VM waits instead of getting `EIO`, as it already did once its host had reached a manager.
