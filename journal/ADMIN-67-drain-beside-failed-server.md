# ADMIN-67: A drain never ended while another server was down

- **Found by:** independent tests of replication and of the operator's procedures, on processes (model-labelled).
- **Symptom:** 112 of 240 groups stayed on the drained server, and nothing was copied.
- **Cause:** A failed server stays a home server, and gets new homes. Only a home server replaced a draining member.
- **Fix:** While `lacks_home_server` holds for a group, a substitute replaces its draining members, one after the other. The drain's check of space omits failed servers,
  and refuses if fewer than two others would remain.
- **Option that failed,** by reasoning: treating every draining member as departing. Beside a new home server on leave, that copies the group twice.
- **Tests:** `FailedHomeServer.DelaysNoDrain*` for every pair of servers in four layouts, and `StopApproval.ADrainEndsBesideAFailedServerOrIsRefused`.
- **Cost:** Those groups move again when the failed server returns. A group still waits if its only substitute shares the machine of its other copy.
