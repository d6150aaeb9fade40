# LIMIT-18: a returning server stopped a limited disk for 5 s

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 7006947 of f937350. It was not shown on processes.
- **Symptom:** Requests were pending 10.9 s after the faults had ended.
- **Cause:** Only a server that was down knew a session that the agent's outdated state file lacked. At its return, the agent waited for that session's worst lead from then on.
- **Fix:** The lead counts from the moment at which the present session became exclusive.
- **Test:** `LimitProgress.ForgottenSessionOnAReturningServerCausesNoWait`.
- **Cost:** None.
