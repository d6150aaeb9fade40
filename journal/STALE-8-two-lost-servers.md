# STALE-8: Two lost servers could not be abandoned

- **Found by:** an independent test of the operator's tools (model-labelled).
- **Symptom:** Neither of two lost servers could be abandoned.
- **Cause:** Each abandonment required the other server to be up.
- **Fix:** With `--accept-data-loss`, the merge starts with the down server and waits for it.
- **Test:** `LastCopy.TwoLostServers*`.
- **Cost and limits:** None known.
