# FAIL-41: a queued request waits for over 10 s (open)

Found by the audit of 0.3.0, and by a record of clients beside two slow servers (model-labelled).

- **Symptom:** With 88% reserved and two slow servers, unreserved writes of 1 MiB took 13 to 15 s if a disk had more than one in flight.
- **Cause,** inferred from the simulated case: The reservations exceed what the slow servers leave, so an unreserved disk gets only the rate that bounds its stall. Its further requests wait behind the oldest.
- **Why it is open:** Serving a whole queue within 10 s takes that capacity from the reservations, which already miss. No fix was built.
- **Test:** `SlowQosStall.QueuedLargeWritesBesideTwoSlowDevices` is the expected failure. The longest request takes 14.5 s with a manager and 16.3 s without, and the longest stall 6.6 and 7.4 s.
  The audit's deep queues of overlapping requests have no test.
