# MOVE-4: a dead client's write runs later

Found by an independent test of the host agent (model-labelled).

- **Symptom:** A source without any client took the disk back, and applied a killed VM's write over acknowledged data.
- **Cause:** Closing a connection left no mark on its dispatched requests. An NBD connection under backpressure also ignored its peer's close.
- **Fix:** The close marks those requests, and they fail if they are fenced. A connection reports a close while it does not read.
- **Test:** `MigrationFault.FencedWriteOfAClosedConnectionNeverRuns`.
- **Cost:** None known.
- **The same mistake:** The requests before an NBD disconnect are not discarded at the close. Those that wait for the ownership now fail then:
  `test_write_before_a_disconnect_does_not_wait_for_the_ownership`.
