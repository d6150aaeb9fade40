# VM-26: resends in the opposite order undid a later write

Found by a sweep of simulator seeds (model-labelled), at seed 3762 of ac57d64. With QEMU's client on processes it showed in 3 of 3 runs.

- **Symptom and cause:** A client read a part of its incomplete write W1, and then sent W2 to that sector. After a crash of the agent it resent
  W2 before W1, and W2 was lost. VM-3 ordered only writes, so a read could observe a write that would be sent again.
- **Fix:** A connection's write runs together with no overlapping read or write of that connection. A block status waits for nothing, and reports
  the range of every incomplete write or trim as allocated.
- **Test:** `RequestOrder.ResendsInTheOppositeOrderDoNotUndoALaterWrite`, `ExportTest.RunsNoReadTogetherWithAnOverlappingWrite`,
  `ExportTest.BlockStatusRunsBesideWritesAndReportsNoHoleInThem`.
- **Changed tests:** The counterexample of `HoldReads` now reads through a second connection, and still fails without its rule.
  `Requests.TransferTheirDataInEveryQueue` reads beside its write.
- **Cost:** A read of a range that its own connection is trimming waits for that whole request, and a write or trim waits for an earlier read of
  its sectors.
- **Rejected, not built:** Holding only the read's reply. It would also wait for later writes, so its wait in a storm could double.
- **Limits:** [VM-30](VM-30-resend-equals-new-write.md) was the same through a second connection.
