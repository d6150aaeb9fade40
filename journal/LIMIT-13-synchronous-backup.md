# LIMIT-13: a backup with one read in flight took 99% of a disk's limit

Found by an independent test of the request order (model-labelled). A regression from [LIMIT-9](LIMIT-9-queue-scans.md).

- **Symptom and cause:** Beside one read of 1 MiB at a time, a guest got 1.4 of 200 units/s. A connection's finish tag was erased with its empty
  queue, so a connection at depth 1 was never charged.
- **Fix:** The pipeline keeps each open connection's finish tag. Its next queue starts at that tag or at the start tag of the latest dispatched
  request, whichever is higher, so it may pass a waiting request of a connection that has had more units.
- **Test:** `VhostUser.BackupWithOneReadInFlightSharesTheLimitByUnits`. In `tests/reproductions/agent/synchronous_backup_takes_limit.py` the guest
  got 75 to 86 units/s in 3 runs, and the backup 96 to 107.
- **Cost:** One map entry for each open connection, and two lookups for a request that finds its queue empty. Not measured.
- **Rejected:** Never passing the first waiting request. The guest's queue empties while its replies wait for the limiter, and the backup still got
  161 units/s in the simulator.
