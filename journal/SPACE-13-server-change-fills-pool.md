# SPACE-13: a change of the servers fills the pool

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** `server update`, `add` and `abandon` caused `ENOSPC` and purges without a warning.
- **Cause:** Only a drain and a removal compared the data with the next map's limit.
- **Fix:** These three and `undrain` do so too if they lower the limit, unless they have `allow_overcommit` or `accept_data_loss`.
- **Test:** `Space.NoUpdateAdditionOrAbandonmentMakesThePoolNearlyFull`. The reproduction now accepts a refused addition.
- **Cost:** Such a change needs a flag. There is no check before the leader has a server's report, and a new server counts with the mean capacity.
