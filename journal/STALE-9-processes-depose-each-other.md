# STALE-9: Two processes of one server deposed each other

- **Found by:** an independent test of field use (model-labelled).
- **Symptom:** A former and a new process of one server deposed each other without end.
- **Cause:** Any process could join.
- **Fix:** A join needs an address of the map, and waits while peers hear the predecessor.
- **Test:** `StaleStore.AProcessAtAFormerAddressDoesNotJoin`, `StaleStore.ASecondProcessWaitsWhileTheFirstAnswers`.
- **Cost and limits:** A server whose addresses all changed needs `server update` before it joins.
