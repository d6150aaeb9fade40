# MOVE-29: a write that waited in a ring during a migration took effect twice

- **Found by:** an independent test of the clients, with a Linux guest and a QEMU migration (model-labelled).
- **Symptom:** W1 and W2 overlap and wait in one ring of a limited disk. After the switch the guest writes W3 in another queue, and reads 2, 3, 2 (P2). No fault is needed.
- **Cause:** The destination could not tell which requests had started, so it took all for repetitions of a [run](ordered-replies.md). W1 carried the data of W2, which then stayed in the ring while W3 passed it.
- **Fix:** The [start marks](MOVE-30-start-marks.md). Only a marked write carries or lends data, and all marked writes precede the other requests.
- **Test:** `StartMarks.AreAbsentFromWritesThatWaitInTheRingDuringAMigration`, `VhostSeeds` and `migration_applies_queued_write_twice.py`, which now reads 1, 3, 2.
