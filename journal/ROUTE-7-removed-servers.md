# ROUTE-7: removed servers

Found by an independent test of growth (model-labelled).

- **Symptom and cause:** Hosts reached the connection limit. They kept a link for each removed server.
- **Fix:** Those links are closed.
- **Test:** `ServerLists.AHostDoesNotConnectToARemovedServer`, which was not run without the fix.
- **Cost:** None known.
