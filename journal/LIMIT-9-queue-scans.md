# LIMIT-9: the queue of one limited disk stalled the other disks of its host

Found by an independent test of the host agent (model-labelled). A regression from VM-15 and VM-18.

- **Symptom and cause:** A disk that reserves 200 completed 0 to 47 reads in 5 s. Each arrival scanned the requests of all connections, and closed
  connections could add requests without a bound. `RequestOrder` and the deferred replies had such scans too.
- **Fix:** All three keep one queue per connection, and the limiter's queues take turns by start-time fair queuing. After a disconnect and a
  close, only the disk's writer keeps its requests.
- **Test:** `ExportTest.OnlyTheWriterKeepsItsRequestsAfterADisconnectAndAClose`. The simulator has no CPU cost for a scan, so
  `tests/reproductions/agent/queued_requests_stall_neighbor.py` tests those. Its worst windows now have over 34,000 reads.
- **Cost:** None known.
