# LIMIT-1: unread replies

Found by independent tests of guests, rates and the agent (model-labelled).

- **Symptom:** A paused reader, a paused or reset guest, or a polled queue stopped a limited disk. A second connection let a window reach 176%.
- **Cause:** The unread replies had no bound, and were one list per disk. Postponing them moved the ledger's latest charges, which
  could be another client's. A reset left the counts of the queues that the firmware does not start.
- **Fix:** Each connection has its own list, and each charge moves from its own time. Beyond 1 s of the limit, an NBD connection's replies
  wait in a queue that blocks nothing, and a vhost-user queue is not served. A ring that starts elsewhere than it stopped clears the counts.
  With event indexes Linux does not set `VRING_AVAIL_F_NO_INTERRUPT`, so a polled queue is recognized by a reused head at event index 0.
- **Test:** `LimitProgress.Paused*` and `Requests.AreNotUnread*`. Three more tests in `LimitProgress` cover the new bounds, and also pass
  on the old code, which forgot unread replies.
- **Cost:** A client that reads less often than once a second gets less than its limit. An NBD connection is closed if its unsent replies
  leave no room for another's request.
- **What no limiter can do:** A reply in a socket or a ring can be read at any time. If it and the next request together exceed a window,
  P3 and P4 exclude each other, and P3 ranks higher.
