# FAIL-42: A large write-zeroes waited while reads waited for a dropped write

- **Found by:** chance, once, in a run of `lost_partner_hides_dropped_write.py` (model-labelled): 255 MiB had no reply for 20 minutes.
- **Cause:** A zeroing of more than two stripes starts with a block status, which confirms the ownership and finds the holes. While a rollback may have removed dropped writes, no server got any read of the group, including that one.
  The probe of a limited disk's ownership waited in the same way.
- **Fix:** In that state such a request goes to a server, and its result is ignored. The range stays unknown, so the zeroing covers all of it, and a client's block status reports it as allocated. The check of a write to a full group still waits for a valid answer.
- **Cost:** none.
- **Test:** `FullReplayLog.DelaysNoLargeZeroingAfterARollback`.
