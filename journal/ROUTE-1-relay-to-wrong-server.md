# ROUTE-1: relay to wrong server

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** Writes were acknowledged with one copy. The host sent an index into the map, and a coordinator without the map looked it up in its own file.
- **Fix:** `ForwardRequest` names the server. A coordinator refuses a request without a name until it has read the map. The host also checks `ServerNotice.server_name`, but servers do not set that yet, so an old coordinator keeps the bug.
- **Test:** `ServerLists.ACoordinatorWithoutTheMapRelaysToTheNamedServer`.
- **Cost:** Old hosts cannot use a coordinator that has not read etcd.
