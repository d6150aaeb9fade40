# REPAIR-19: the retry of a torn write was acknowledged with one copy

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 7047255 of f937350. It was not shown on processes.
- **Symptom:** A write was acknowledged although one member had never stored its data.
- **Cause:** A power loss tore a last commit in the format of 88abd4d, and the block's page was unreadable at the next start. Such a commit may have been
  acknowledged and the error may be transient, so the recovery keeps the block. The host's retry then counted as a duplicate.
- **Fix:** A server reads a write back before it replies, if an earlier process may have stored it. A failure marks the block as lost, and the next retry replaces it.
- **Rejected:** Marking the block as torn would undo an acknowledged write after a transient error on both servers. A mark in memory ends with the next restart, which the seed had.
- **Test:** `UnreadableTornCommit.*`.
- **Cost:** One read for each write that was in flight at a server's crash.
- **Limit:** If other servers acknowledge the write while this one is out, it gets no retry. The block is then a damaged copy, which a read or the scrub repairs.
