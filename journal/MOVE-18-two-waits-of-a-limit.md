# MOVE-18: a migrating disk waited twice for its limit

Found by the simulator (model-labelled).

- **Symptom:** Requests of a limited disk were pending for 10.4 to 11.6 s after healing, in seeds 2001928, 2005902, 2008693, 2014731, 2020139 and 2022786 at commit 9903099.
- **Cause:** An owner whose predecessor has not released the disk holds its replies for up to 6 s. It is told to stand by, and gets the disk back while its old session still drains.
  The other host never had a session, so it released none, and the next session waited again.
- **Fix:** The manager holds back a new owner's token during a drain. If that epoch ends first, the next attachment has `is_previous_epoch_unused`.
  A host whose own session of the epoch before was exclusive then keeps its limiter's state, and waits for no lease.
- **Test:** `MigrationFault.AnAbortDuringTheWaitOfALimitAddsNoSecondWait` and `AbortedTransfer.KeepsTheLimitAndTheBoundOnAStall`.
  Later changes of messages have given those seeds other schedules.
- **Cost:** One optional field. A manager or agent of 88abd4d waits twice, as does any host if the leader changes during the drain.
- **Not traced:** In seed 2015630 (10.0 s), a session opened 2.7 s after healing, and its drain took another 6 s.
