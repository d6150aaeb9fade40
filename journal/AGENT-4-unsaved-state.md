# AGENT-4: an agent that could not save restarts with an old limit

Found by an independent test of rates (model-labelled).

- **Symptom:** Without a manager, the restarted agent served five times the limit, and had lost its unmet reservations.
- **Cause:** The state file was their only record.
- **Fix:** A failed save writes a copy to the socket directory, which the packaged unit keeps in memory across restarts. The copy's name has the checksum of the
  state file that it supersedes, so a wipe or a later save by another release disables it. It never counts as durable.
- **Test:** `StateFileFault.NextProcessLoadsTheContentsOfAFailedSave` and `LaterSaveOfAnEarlierReleaseOverridesAFailedSave`.
- **Cost:** None known. The bug remains after a reboot, or if both directories fail. That needs a record on the servers, which was not built.
  `UnsavedLimit.HoldsAfterARestartWithoutAManager` is its expected failure.
- **Failed attempt:** An agent that could not save a lower limit raised its session counter, and a process that found a counter above its stored one sent no reply until
  it had a manager. That test then passed. But a restart also raises the counter, so `UnwritableState.LimitedDiskServesAfterTwoRestartsWithoutAManager`
  stalled for the whole outage with an unchanged limit, against P3. The servers would have to store the policy's revision, which changes their format.
- **Since then:** That test passes. The expected failures are `UnsavedLimit.HoldsAfterARestartOfAllServersWithoutAManager`, at 993 units/s with a limit of 200, and `UnsavedMiss.IsReportedAfterARestart`.
