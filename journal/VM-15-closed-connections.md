# VM-15: closed connections and small replies exceeded their bounds

Found by an independent test of the agent (model-labelled).

- **Symptom and cause:** Closed connections with requests used up the 32 slots. Small unread replies took up to 20% more than the memory bound,
  because only their bytes counted.
- **Fix:** Only open connections count, and a closed one's memory counts in its export. Each queued buffer counts 256 bytes more.
- **Test:** `ExportTest.ClosedConnectionsWithRequestsDoNotCountTowardsTheLimit`, `ExportTest.SmallUnreadRepliesCountWithTheirAllocations`.
- **Cost:** None known.
