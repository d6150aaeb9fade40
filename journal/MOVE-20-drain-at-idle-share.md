# MOVE-20: a migrating disk of an aggregated policy drained at its idle share

Found by an independent test of migrations (model-labelled). Also in 88abd4d.

- **Symptom:** While a backup read 1 MiB at a time on the source, the disk completed nothing on either host for 23 s.
- **Cause:** `FlowTable` takes demand only from the new owner, whose requests wait for the previous owner's drain and not for the limit.
  The share fell to the idle one, at which the drained request cost 21 s.
- **Fix:** While a migration's release is pending, `ShareBalancer` takes the disk's demand as unbounded, which gives it the max-min fair share.
  Only keeping the share would not help a drain that starts at the idle one. The longest stall was 0.9 s in two runs.
- **Test:** `AggregatedPolicy.GivesAFairShareToTheDrainingSourceOfAMigration` and `tests/reproductions/agent/migration_drains_at_idle_share.py`.
- **Cost:** The policy's other disks can fall to their fair shares until the first round after the new owner serves, even if the drain needs less.
