# AGENT-3: a returning server fences the only owner

Found by an independent test of stalls (model-labelled).

- **Symptom:** After a lost state file, a server that returned knew a higher session counter, and the disk failed until `disk attach`.
- **Cause:** The agent guessed its forgotten counters from the clock.
- **Fix:** Such an agent asks for a new attach epoch if a server is down when its session becomes exclusive. It keeps its connections, and repeats its requests in
  the new session without a wait for leases. If the fence comes first, the writes in flight fail, because another process of the host may have written.
- **Test:** `AgentRestart.ForgottenCounterOfAReturningServerDoesNotFenceTheOwner`.
- **Cost:** One catalog change for these disks. It needs a manager, and is skipped for a disk that was not attached since a metadata restore.
