# SPACE-9: the drain of a stopped server

Found by an independent test of the admitted stalls and field use (model-labelled).

- **Symptom and cause:** The drain skipped its checks for a server that was down, and overwrites then waited. `--wait` returned at once, because
  `drained` counted only memberships.
- **Fix:** The checks always run, on the mean size of the complete groups. `drained` uses the condition of `server remove`.
- **Test:** `Space.NoDrainOrRemovalMakesThePoolNearlyFull`, `AFailedServerIsDrainedOnlyOnceItCanBeRemoved`.
  `Rebuild.LeavesRoomForSequencedWritesInAFullPool` relied on the skipped check, and now expects the refusal and overrides it.
- **Cost:** A failed server in a well-filled pool needs its replacement first, or `--allow-overcommit`.
