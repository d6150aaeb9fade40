# QOS-25: an event without a miss, after a delay of 92 ms (open)

Found by `Marginal/UnmetAgreement.EventsMatchTheClientsRecordOfOneDisturbance` at seed 596, which allows such an event only after 100 ms.

- **Symptom:** The Poisson client of depth 16 meets every window, and is reported as unmet.
- **Cause:** Not traced. The seed passed without the order of [VM-26](VM-26-reordered-resends.md), and with that order on an earlier commit. It still fails
  if blocked requests count neither towards the lightness nor towards the detector's hidden depth.
- **Fix to try:** Examine the estimate of `UnmetDetector::detect_client_wait`, which assumes evenly spread arrivals. No fix was built.
- **Test:** That one disk's event at that seed is an expected failure. The other assertions remain.

A later trace showed that the detector estimates a wait of 110 ms where the client's was 93 ms. A higher threshold would hide misses.

Since the fix of [QOS-51](QOS-51-backlog-in-a-full-pool.md), that seed gives the event to the other Poisson client, after 95 ms. That it has the same cause is not verified.
