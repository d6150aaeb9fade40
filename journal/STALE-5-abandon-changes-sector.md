# STALE-5: An abandonment changed a sector that had been read

- **Found by:** an independent test of admitted losses (model-labelled).
- **Symptom:** `server abandon` changed a sector that had been read.
- **Cause:** It dropped a merge's arbiter without consent.
- **Fix:** That requires `--accept-data-loss`. Only the arbiter knew the right contents.
- **Test:** `LastCopy.AbandoningTheSourceOfARebuild*`, which asserted the bug.
- **Cost and limits:** The command refuses more often.
