# LIMIT-16: a disk did not get its own unconfirmed share back

Found by an independent test of migrations (model-labelled). Also in 88abd4d.

- **Symptom:** While its agent could not save its state, a disk of a busy aggregated policy stayed at 15 instead of 300 IOPS after a pause.
  A read of 2 MiB took 17 s.
- **Cause:** Such a host confirms no decrease, so the disk's ceiling stays. `advance_shares` took every increase from what no ceiling covers,
  even one below the disk's own ceiling.
- **Fix:** A share rises to its own ceiling at once, which leaves the sum of the ceilings as it is. The read took 0.2 and 0.4 s in two runs.
  The other disks still cannot use that ceiling, because the host would enforce its saved share after a restart.
- **Test:** `AggregatedPolicy.RestoresAShareWhoseDecreaseIsUnconfirmed` and `tests/reproductions/agent/unsaved_state_keeps_idle_share.py`.
- **Cost:** None.
