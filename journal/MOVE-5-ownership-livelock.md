# MOVE-5: two hosts fence each other without end

Found by independent tests of rates, histories and the host agent (model-labelled).

- **Symptom:** A limited disk completed nothing after one slow handover. A delayed session did the same without a limit.
- **Cause:** An owner had 3 s to release the disk, but may not reply for up to 6 s after a fence. A move also cancelled a session that waited for the clock.
- **Fix:** An owner that reaches its servers reports the progress of its drain, and the manager extends the timeout. A host reports its status
  only once its session exists, and waits for the clock only in its first 3 s. A new leader gives an owner 3 s to connect.
- **Test:** `MigrationFault.DrainThatWaitsForTheLimitIsNotFenced`, `DelayedSessionOpensBeforeTheOwnershipMovesAgain` and
  `PausedMigrationSource.CompletesItsWriteIfTheDestinationOnlyReads`.
- **Cost:** The standby host waits for up to 20 s behind a request that costs as much of the limit.
