# ADMIN-35: an abandonment ignores that the other copy is down

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** After two failures, `server abandon` removed the first server without `--accept-data-loss`. It checked for servers that are down only if no full copy remained.
- **Fix:** It needs the option if a group of that server has no remaining full copy that is up.
- **Test:** `LastCopy.AbandoningBothMembersNeedsConsentAndRestoresService`, which asserted that one of the two passed, and now expects both refusals.
- **Cost:** That refusal, which the documents already stated.
