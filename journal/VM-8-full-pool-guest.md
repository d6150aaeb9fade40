# VM-8: a full pool stopped a guest's other requests

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** Reads, overwrites and trims hung, because the writes that waited for space kept the connection's memory and its second of the
  limit. A pause failed those writes, because a queue could stop only when it was empty.
- **Fix:** A waiting write releases both, and copies its data again for each retry. Retries run one at a time. A stop returns the writes to their
  rings (VM-10).
- **Test:** `LifeCycle.WritesThatWaitForSpaceHoldUpNoOtherRequest`. `LifeCycle.StopDoesNotWaitForSpace` expected the errors, and now expects the
  writes' success after the start.
- **Cost:** Waiting writes still count in the 1,024 requests of a connection, and their retries use the disk's limit.
