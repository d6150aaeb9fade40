# Closed connections used up the slots

Found by an independent test of the agent (model-labelled).

Only open connections count now, and a closed one's memory counts in its export.
Test: `ExportTest.ClosedConnectionsWithRequestsDoNotCountTowardsTheLimit`. Still open: small unread replies exceed the memory bound.
