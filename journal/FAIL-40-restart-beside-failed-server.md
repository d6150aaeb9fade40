# FAIL-40: Beside a failed server, a planned restart started a rebuild

- **Found by:** an independent test of replication on processes (model-labelled).
- **Symptom:** A leave of 8 s without writes copied 9.6 of the server's 48 MiB.
- **Cause:** Only a home server could be a group's `absent_server`, and only a home server was added again. The substitute of a failed one was neither.
- **Fix:** While `lacks_home_server` holds, a restarting substitute counts as a home server for its leave, and returns to the group.
- **Option that failed,** by reasoning: the same for a slow substitute. It can be a member while it is on leave, and release 0.3.0 would then defer its own copy.
- **Tests:** `FailedHomeServer.MakesNoPlannedRestartCopyOlderData` and `StopApproval.ARestartBesideAFailedServerCopiesNoOlderData`.
- **Cost:** None in format. A committer of 0.3.0 ends such a leave, and the rebuild starts as before.
