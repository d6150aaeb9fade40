# VM-21: a limited guest's discards stalled its reads

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** A read waited 549 units instead of 32. Each discard held a unit of the second that the device takes from the rings, for all
  its steps.
- **Fix:** Only reads and writes count there. VM-10 bounds a stop without that count.
- **Test:** `LifeCycle.ZerosAndDiscardsWriteNoDataAndHoldUpNoRead`.
- **Cost:** None known.
