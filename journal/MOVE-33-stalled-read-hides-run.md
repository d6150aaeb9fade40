# MOVE-33: a sector returned to an older value on a migration's destination

- **Found by:** an independent test of vhost-user and migrations, on processes (model-labelled).
- **Symptom:** A run of two writes has overtaken a stalled read of its ring. The source's agent crashes, and the VM migrates. An NBD reader on the destination gets 2, 1, 2 (P2).
- **Cause:** Only the inflight region had the read behind the writes. In the ring it was first, so the destination took the writes for unstarted, and repeated the first with its own data.
- **Fix:** The [start marks](MOVE-30-start-marks.md), which do not depend on the ring's order.
- **Test:** `StartMarks.PutARunBeforeTheStalledReadThatItHasOvertaken` and `stalled_read_hides_run_from_destination.py`.
