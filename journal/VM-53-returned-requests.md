# VM-53: after a pause, one waiting request stopped a vhost-user disk

Found by an independent test of clients (model-labelled): with a write or read that waited for a server, 6 of 6 runs completed no other read in the 15 s after a pause (P3).

- **Cause:** A stop returns the incomplete requests to their rings, but a dispatched one cannot be recalled from the backend. `Device::take_requests` kept the order by taking nothing until all of those had ended.
- **Fix:** A returned request keeps its entry and its place in the disk's request order, so only overlapping requests wait for it. The connection-wide flag is gone.
- **Repetitions:** With only that, each pause would add a copy of a waiting read to the backend, and two copies of 32 MiB fill the connection's memory. A request that equals a returned one therefore waits for it without a budget.
- **Not chosen:** answering the repetition with the original's reply. After a reset of the guest, the same head and range may hold other data, and the disk may have been on another host meanwhile.
- **Tests:** `ReturnedRequestsHoldUpNoOtherAfterAnyNumberOfPauses`, `RequestOfAResetGuestWaitsForAnOverlappingReturnedWrite` and `pause_with_waiting_request_stops_disk.py`.
- **Changed test:** `StopReturnsSlowRequestsToTheRing` asserted that no repetition starts before all originals have ended, which was the bug. It now asserts that each starts after its own, and not before.
- **Cost:** A waiting request has two of the connection's 1,024 entries after a pause. While returned requests exist, each new one is compared with them.
