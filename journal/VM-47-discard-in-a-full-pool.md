# VM-47: in a full pool, a read of a range that was being discarded stopped a limited guest

Found by an independent test of the clients (model-labelled). The fix of [VM-38](VM-38-read-of-discarded-range.md) had left this case.

- **Symptom:** A read of another range took 17 and 17.8 s in 2 of 2 runs.
- **Cause:** Each refused write resumed all blocked reads. They took the limit's budget, and kept it while they waited for the discard in the order of all connections.
- **Fix:** A read that overlaps a submitted discard or write-zeroes stays blocked.
- **Test:** `Requests.ThatWaitForADiscardHoldNoBudgetInAFullPool` and `guests/read_of_discarded_range_stops_guest.py --variant full`, which now measures 0.4 to 0.6 s in 3 runs.
- **Cost:** None.
