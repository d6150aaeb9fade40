# MOVE-8: a detachment without force takes a running VM's disk

Found by independent tests of the host agent and of guests (model-labelled).

- **Symptom:** A detachment succeeded after a second restart, a tool's short connection or a lost state file. One that etcd committed late ended the export of a VM that had started meanwhile.
- **Cause:** The agent saved only open connections, took any connection for the expected one, and expected none without its state. Nothing bound it to its report of no clients.
- **Fix:** An expected client stays in the state file, and only a VM or the same process replaces it. During a detachment the attachment has `is_detaching`, and an
  export without a client refuses connections and the hook. The leader that finishes the operation, or the next one, clears the mark.
- **Test:** `AgentRestart.*Expect*`, `ShortConnectionDoesNotReplaceTheExpectedClient` and `Detachment.AcceptsNoClientUntilItsCommitIsDecided`.
- **Cost:** If the managers fail during a detachment, the disk's VM cannot start until one returns. A lost state file delays detachments by 20 s.
