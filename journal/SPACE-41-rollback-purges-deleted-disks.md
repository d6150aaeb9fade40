# SPACE-41: the rollback of a disk with reserved space purged deleted disks

Found by a test of the store on 0.3.0 (model-labelled): `store/rollback_purges_deleted_disks.py`.

- **Symptom:** At 73% used and without a fault, a recoverable disk was purged, and a thin disk got `ENOSPC`.
- **Cause:** The successor's whole size counted as unwritten at once, while the discarded layers still counted as used until the collector had erased them. The purger took any used byte for a reason.
- **Fix, for the room:** A `SpaceReservation` names its predecessors, and their discarded data counts as written. Each erased byte then moves from used to reserved.
- **Fix, for the purge:** A server reports the bytes of wholly released layers, which the purger subtracts. What the deletion of a snapshot will free is unknown until the scan, so a backlog of scans makes the shortage temporary, like a rebuild: it purges only after 10 minutes.
- **Rejected, not built:** Subtracting discarded bytes from the data limit for every disk, which needs no field. Other disks could then write faster than the servers erase. No purge at all during a backlog: nightly deletions could prevent purges for good.
- **Wrong guess:** My first tests of the purge passed without the fix. The erasure left the last tenth of the space within the purger's delay of 2 s, so they now slow the devices. A long `sync_latency` did not slow the erasure; the device model's write latency does.
- **Cost:** Three fields that 0.3.0 ignores; the fix needs a new leader and new servers. With a backlog, a pool above 90% can give `ENOSPC` for 10 minutes before it purges.
- **Remains:** The forecast of the needed space follows the erasure by up to a second, so `free_bytes` dips by what is erased in that time: 7% in the test's tiny pool. A record names four predecessors.
  The family's model of reachable bytes is not built; SPACE-42 to 44 need it too.

Tests: `DiscardedData.*`. Each of the three fails without its part of the fix.
