# ROUTE-1: relay to wrong server

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** Writes were acknowledged with one copy. The host sent an index into the map, and a coordinator without the map looked it up in its own file.
- **Fix:** `ForwardRequest` names the server. A coordinator refuses a request without a name until it has read the map. A server names itself in its answers on a relayed route, and the host closes a route that leads to another, so an old coordinator is harmless once servers and hosts are upgraded.
- **Test:** `ServerLists.ACoordinatorWithoutTheMapRelaysToTheNamedServer`.
- **Cost:** Old hosts cannot use a coordinator that has not read etcd.
