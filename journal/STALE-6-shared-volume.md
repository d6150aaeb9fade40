# STALE-6: A second process on a shared volume damaged the log

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** A second machine opened a running server's volume. Health stayed `ok`, and the store did not open at the next restart.
- **Cause:** Recovery wrote its seal at once, over a commit that the running server had made meanwhile.
- **Fix:** An existing store takes no write until the join, which waits while the first process answers a peer. The first write then
  requires that the sync mark has not advanced since the recovery.
- **Test:** `StaleStore.ASecondProcessWritesNothingToASharedVolume`.
- **Cost and limits:** One read and recovery's two durable writes now follow the join. A former process that was paused or cut off, and
  resumes after its successor has joined, can still write. Only the device can prevent that, with a reservation: any check by the process
  can be followed by a pause. None was available for a test. It damages one copy.
