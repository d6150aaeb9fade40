# An evicted vhost-user client crashed the agent

Found by an independent test of guests (model-labelled).

At the connection limit, the export destroyed a client whose requests the backend still held. It now only closes it.
Test: `LifeCycle.EvictedConnectionOutlivesItsRequests`.
