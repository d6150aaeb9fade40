# ADMIN-66: a disk that waits for a dead ledger is `ok`, and the diagnosis advises a higher limit

Found by an independent stress test on a real cluster (model-labelled).

- **Symptom:** With both servers of a policy's ledger down, its disks showed `limit` and a `wait_seconds` of 0, at 5 of 5,000 IOPS. No wait alert named them.
- **Cause:** Every refusal by the account counted as the limit, also one that waited for a receipt.
- **Fix:** The account names the limit only if its own pacing, or a primary that knows its window, has left a request without tokens in the last 200 ms.
  A reply's time without a draw that all members have confirmed is a wait for the servers. So is the wait of a new ledger for its history. The latency's limit part follows the same rule,
  or the diagnosis would have named the limit after the outage, and for a mere round trip.
- **Failed:** Counting the outage from the reply's first refusal hid the 1.2 s for which the request had waited for the restarting servers before.
- **Cost:** None in speed or format.
- **Result:** The original case showed all 12 stalled disks, against 7 of 13.
- **Tests:** `LimitLedger.Reports*`.
