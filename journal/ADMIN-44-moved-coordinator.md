# ADMIN-44: the steps for a failed coordinator's new address waited for that coordinator

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** `flowdisk wait` timed out with `disconnected coordinators: 1`.
- **Cause:** `has_moved` ignored coordinators, so the step was an ordinary restart, which follows `flowdisk wait`.
- **Fix:** A coordinator with a new address restarts before the first step that waits.
- **Test:** `ClusterEdits.StartAMovedCoordinatorBeforeTheFirstWait`, and `deployment/moved_coordinator_waits_for_itself.py`.
- **Cost:** If the same edit restarts etcd members or servers, the hosts lack that coordinator during those restarts too.
- **Limits:** The steps come from the two files alone. A server with a new address must follow `flowdisk wait` if it is up, so that step stays, and
  docs/operations.md says to omit it for one that is down.
