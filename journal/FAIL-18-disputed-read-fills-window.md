# FAIL-18: a large read of disputed sectors blocked its whole disk

Found by an independent test of the latest fixes (model-labelled). 88abd4d has it too.

- **Symptom:** Beside a waiting read of 2 MiB, a read of another sector and the write that would end the dispute had no reply in 25 s.
- **Cause:** The refused fragments filled the flow's window. [SPACE-23](SPACE-23-waiting-writes-fill-window.md) and
  [SPACE-27](SPACE-27-unavailable-group-fills-window.md) had each added an exception for one cause, which held only if all fragments had that cause.
- **Fix:** One rule replaces both. A fragment is *blocked* if its group lacks the servers for it, a server has deferred the read, a full server has
  deferred the write, or it has had 10 refusals of any kind. While all fragments in flight are blocked, a request that has none in flight overtakes the queue
  and ignores the window. A write does not if a blocked write is in its group or was refused by one of its servers, which bounds the data in doubt.
- **Rejected, not built:** Taking blocked fragments out of the window. A disk would send its whole queue, and resend it ten times a second.
- **Test:** `DisputedReads.BlockNoOtherRequest`. `disputed_sector_waits_for_one_server.py --variant window` failed before, and held 3 of 3 times.
- **Cost:** Such requests run one fragment at a time. Each waiting read may keep one fragment in its retries.
- **Limit (from reading):** In a queue of over 1 MiB only the oldest request becomes overdue, even if it is blocked. In a storm the others get only their fair share.
