# FAIL-14: a read of a disputed sector blocked the write that would end the dispute

Found by an independent test of the request order (model-labelled). A regression from [VM-26](VM-26-reordered-resends.md).

- **Symptom:** With 3 of 4 servers up, a connection's writes to any sector of its waiting read got no reply in 25 s.
- **Cause:** A write waited for its connection's earlier reads of its sectors, without a bound.
- **Fix:** A read is stalled once the servers have refused a fragment 10 times (0.4 s), or no member can serve it. It then blocks no write.
  If one has overtaken it, its data is discarded, and it enters the order again behind the writes that have arrived so far.
  A vhost-user device no longer keeps a submitted read in its own order too.
- **Safety:** VM-26 requires that no returned read ran together with an overlapping write of its connection. The run that did is never returned, and the
  second run obeys the order of a new read. A third run needs another stall, so a series of writes cannot starve a read that the servers answer.
- **Rejected, not built:** A timeout in place of the servers' refusals. In a storm it would repeat healthy reads without a bound.
- **Test:** `StalledRead.IsOvertakenByWritesAndAnsweredAfterThem`, `Requests.ThatWriteOvertakeAStalledReadThatHasWaitedForADiscard`.
- **Cost, not measured:** An overtaken read is sent twice, and passes the limiter's first stage twice. Its reply counts once.
- **Not covered:** A read that waits because a new session cannot fence one of its groups still blocks writes to its other groups.
