# FAIL-21: a late server delayed a limited disk's wait

- **Found by:** a test of the fix for [FAIL-19](FAIL-19-limit-wait-after-start-timeout.md) (model-labelled).
- **Symptom:** After a restart of the pool in which one server started 4.5 s late, a read took 11.1 s (B3).
- **Cause:** The wait of 6 s counted from that server's fence.
- **Fix:** Condition 3 of FAIL-19 also holds for a server whose present process has opened no earlier session of the disk, if the witness has answered no other process of it.
  That process has refused every request of an earlier session, and its predecessors are unanswered.
- **Tests:** `Limit/LateServer` starts the server after 4 to 6.5 s. The script's read took 7.2 s in 4 runs.
  Without the witness's condition, a window of `UnfencedServer.DelaysTheSuccessorUntilItsRestart` is at 148% of the limit.
- **Cost:** Two optional fields of `OpenReply`, and one entry in a server's memory for each disk that its process has opened.
