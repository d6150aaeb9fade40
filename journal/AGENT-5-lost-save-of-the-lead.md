# AGENT-5: a limited disk hung after a restart with a hanging state file

Found by simulator seed 2001588 at commit 9903099 (model-labelled). The countdown that caused it is newer than 88abd4d.

- **Symptom:** A request that cost over 50 ms of the limit never had its reply.
- **Cause:** The save of the bound on the limiter's lead failed after the countdown had lowered that bound. `LeadBound::handle_saved` took any changed bound for one with a pending save, and started no fallback.
- **Fix:** Only a higher bound counts as pending.
- **Test:** `UnwritableState.ALargeRequestCompletesAfterTheWaitOfARestart`.
- **Cost:** One round trip to every server, as after any other failed save.
