# QOS-40: an agent's outage had no event

Found by an independent test (model-labelled).

- **Cause:** A request counted as having waited through the outage only within 100 ms of the first connection. Another client could connect first, or the resend could be late.
- **Fix:** If the state file says that the disk was active, its first request counts whenever it arrives. Otherwise each new connection opens those 100 ms again, until the first request.
- **Cost:** A disk that went idle within 2 s before the outage can get one event without a miss.
- **Test:** `UnmetReport.AgentRestartBeforeALateRequest` and `rates/late_resend_hides_agent_outage.py`.
- **Open:** An agent without its state file does not know that the disk was active. The outage then has only `reservation_unknown`.
  `UnmetReport.AgentRestartWithoutItsStateFileBeforeALateRequest` is the expected failure.
