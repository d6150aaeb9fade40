# LIMIT-10: a paused writer blocked a reader

Found by an independent test of the host agent (model-labelled). A regression.

- **Symptom and cause:** A read had no reply in 25 s. LIMIT-1 deferred the reply to a write, VM-3 made the connection's next overlapping write wait for
  that reply, and VM-4 made the read wait for the second write.
- **Fix:** A read passes the blocked writes of an open connection that has a deferred reply.
- **Test:** `LimitProgress.ReadDoesNotWaitForTheBlockedWriteOfAPausedClient`.
- **Cost:** None known.
