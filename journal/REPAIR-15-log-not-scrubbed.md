# REPAIR-15: the scrub ignored the log

Found by an independent test of the core (model-labelled).

- **Symptom and cause:** With one damaged commit header on each of two servers, neither restarted. Only a start reads the log, and an
  idle store keeps it for ever.
- **Fix:** The trailer of REPAIR-1 replaces one page of a commit. Against damage that accumulates, the scrubber requests a checkpoint once per
  period, which replaces the log and the superblocks from memory.
- **Test:** `Scrub.RenewsADamagedLogBeforeARestartNeedsIt`
- **Cost:** One checkpoint per period. Damage that it replaces is not counted as a corrupt extent.
