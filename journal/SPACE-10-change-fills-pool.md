# SPACE-10: a drain or an addition made the pool full

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** New data got `ENOSPC` at half the capacity, and deleted disks were purged. The drain compared with the raw capacity, and an
  added server lowered every limit (SPACE-2).
- **Fix:** A drain, or a removal without one, is refused if the data would exceed 90% of the next map's data limit.
- **Test:** `Space.NoDrainOrRemovalMakesThePoolNearlyFull`, `RebuildSpace.AThirdServerInOneOfTwoDomainsKeepsTheLimitOfEachDomain`.
- **Cost:** More drains need `--allow-overcommit`.
