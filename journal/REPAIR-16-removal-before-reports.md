# REPAIR-16: A new leader removed the only intact copy

- **Found by:** a review of the fixes (model-labelled), and then shown in the simulator only.
- **Symptom:** `server remove` succeeded for a server that a repair waited for, and the sector was lost.
- **Cause:** The check of [REPAIR-2](REPAIR-2-intact-copy-dropped.md) took a missing report for an absence of damage. A new leader waits only 3 s for the reports.
- **Fix:** `server remove`, and `server abandon` without `--accept-data-loss`, are refused until every other server that is up has reported.
- **Test:** `DelayedRepair.ANewLeaderGivesUpNoServerBeforeEveryOtherHasReported`.
- **Cost and limits:** Both commands need a retry while a server cannot reach a new leader. A report lists only damage whose repair has failed since that server's start.
