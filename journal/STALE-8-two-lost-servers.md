# STALE-8: Two lost servers could not be abandoned

- **Found by:** an independent test of the operator's tools (model-labelled).
- **Symptom:** Neither of two lost servers could be abandoned.
- **Cause:** Each abandonment required the other server to be up.
- **Fix:** With `--accept-data-loss`, the merge starts with the down server and waits for it.
- **Test:** `LastCopy.TwoLostServers*`.
- **Cost and limits:** None known.

An independent test of the clients (model-labelled) met a second form: every server that was up is lost. Nobody evicts them, so an evicted
server never rejoins, and `abandon` refuses a server that is up. With `--accept-data-loss`, it now evicts the server itself if no server that
is up has a joined process at the manager. The test is `LossOfEveryUpServer.*`.
