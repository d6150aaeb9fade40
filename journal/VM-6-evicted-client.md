# VM-6: an evicted vhost-user client crashed the agent

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** SIGSEGV. At the connection limit, the export destroyed a client whose requests the backend still held.
- **Fix:** It only closes the client, which ends with its last request.
- **Test:** `LifeCycle.EvictedConnectionOutlivesItsRequests`.
- **Cost:** None known.
