# FAIL-16: a limited disk stalls if its agent loses its state file repeatedly (open)

Found by a sweep of simulator seeds (model-labelled), at seed 730338 of 605b9f5. It was not shown on processes.

- **Symptom:** A disk completed nothing from 1.8 s to 15.1 s. It was first attributed to the seed's merges, but each started within 25 ms of its eviction.
- **Cause:** Without its state file, an agent waits up to 6 s for what its predecessor may have used ahead of the limit. The agent lost the file at 1.8 s and at 6.8 s,
  and was killed again at 12.8 s, each time just before that wait ended.
- **A variant, read in a log only:** After one lost file and an aborted migration, the agent's first request after that wait met a revoked attach epoch, and its next session waited another 6 s.
  Requests were pending 10.4 s after the faults had ended (seed 5101707, the only failure among 3,000).
- **Why it is open:** The third process cannot tell whether the second was still waiting or had just sent a reply of a whole window's cost. Any shorter wait breaks the limit in the second case.
  A fix needs a durable bound of the lead outside the host, such as in the servers' fences. That was not attempted.
- **Test:** `LimitProgress.RepeatedLossOfTheStateFileStallsNoDisk` shows it without any server failure, and is an expected failure.
