# LIMIT-4: repeated waits

Found by independent tests of rates, the agent and admitted stalls (model-labelled).

- **Symptom:** A large request paid its cost twice, and each agent start repeated a wait of 5 s.
- **Cause:** A service time of over 2 s restarted the budget, a rule from before the ownership lease. The stored bound on the lead
  stayed as it was while the agent waited for it.
- **Fix:** A stall now ends only the credit for a burst. The stored bound falls every 500 ms of the wait, which needs no clock that survives the process.
- **Test:** `LimitProgress.OversizedRequestPaysOnceIfTheServersAreSlow`, `LimitProgress.RepeatedAgentCrashesShareOneWait`.
- **Cost:** Up to ten more writes of the state file per wait.
