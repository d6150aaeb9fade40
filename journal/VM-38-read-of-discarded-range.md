# VM-38: a read of a range that was being discarded stopped a limited guest

Found by an independent test of the request order (model-labelled). A regression from [VM-26](VM-26-reordered-resends.md).

- **Symptom and cause:** At a limit of 100, a read of another range took 17 s. The first read waited for the whole discard and kept its part of the
  vhost-user device's budgets (1 s of the limit or bandwidth cap, and memory), so the device took no further request from its rings.
- **Fix:** A read that overlaps a discard or write-zeroes of its device waits in the device's own order, as a write does, without those budgets.
  It waits for them again before it starts, and still counts as one of the connection's requests. The order of VM-26 then applies unchanged.
- **Test:** `Requests.ThatWaitForADiscardHoldNoBudget`. `Requests.ThatReadDoNotWaitForAWriteZeroesWithoutSpace` covers a full pool.
  `tests/reproductions/guests/read_of_discarded_range_stops_guest.py` now measures 0.4 s, in 3 of 3 runs.
- **Cost, not measured:** After the discard, its reads go before the requests in the rings. In a full pool, such a read can wait for the next
  refusal of a write, which is retried every second.
- **Not covered:** A read that waits for the trim of another connection still keeps its budgets.
