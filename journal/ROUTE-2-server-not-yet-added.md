# ROUTE-2: server not yet added

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** An agent died at a failover. It indexed the map by the number of servers in its own file.
- **Fix:** The map bounds the loop, and further links are closed.
- **Test:** `ServerLists.AHostSurvivesAFailoverWhileItListsAServerThatIsNotAdded`.
- **Cost:** None known.
