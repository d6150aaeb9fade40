# FAIL-1: Copies shared a rack or machine without a report

- **Found by:** an independent test of replication (model-labelled).
- **Symptom:** Both copies were in one rack or machine while status counted 0.
- **Cause:** The first surplus member was dropped whatever its overlap, and the count compared only addresses.
- **Fix:** The member whose removal leaves the least overlap goes. The count includes shared domains and boot ids.
- **Test:** `Colocation.*`.
- **Cost and limits:** A pool in one named domain is now `degraded`. Placement does not use the boot id.
