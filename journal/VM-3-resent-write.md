# VM-3: a resent NBD write replaced a later one

Found by an independent test of admitted losses (model-labelled).

- **Symptom and cause:** Reads returned W1, W2 and W1 again after a crash of the agent. Only vhost-user ordered overlapping writes. The checkers
  missed it, because they treated a resend as a new write.
- **Fix:** `frontend::RequestOrder` runs a connection's overlapping writes one at a time, for both front ends. The simulator's client, the audit's and
  `flowdisk-load` link their resends, and the checkers merge the attempts.
- **Test:** `RequestOrder.ResentWriteDoesNotReplaceALaterWrite`, `ConsistencyTest.CatchesResendOfAVisibleWriteThatReplacesALaterOne`,
  `test_resent_write_takes_effect_once`.
- **Cost:** Overlapping writes lose their parallelism. Four simulator tests that needed overlapping writes of one connection in flight were adapted.
- **Limits:** [VM-26](VM-26-reordered-resends.md) covers resends in another order.
- **Failed attempt:** At first a write that had waited went to the end of the limiter's queue, and waited again to become overdue. Three
  slow simulator tests then had waits of 10.6 to 16.7 s. It now keeps its turn in both. Its wait counts towards
  being overdue only if the disk queues at most 1 MiB, so that a chain of writes cannot take the guaranteed rate.
