# QOS-1: silent misses

Found by independent tests of the rates (model-labelled).

- **Symptom and cause:** A disk at 30% of its reservation had the status `ok`. One more request every 2 s made the agent take 13 for the
  size of a queue of 12, which then never looked full. A miss at the end of a burst had no event, because an idle flow was not evaluated.
- **Fix:** The queue's size is the depth to which the client refills it three times out of four. While a closed loop is established, a few further
  requests leave no free slot behind. A flow is evaluated until its last demand has left the window.
  The mean depth over the idle latency was rejected as the demand: it reports every paced client whose latency rises ([unmet-detection.md](unmet-detection.md)).
- **Test:** `ClosedLoopBesideAnotherTask`, `UnmetReport.MissAtTheEndOfABurstIsReportedDuringTheIdleTime`.
- **Cost:** A host evaluates an idle flow for 5 s more.
