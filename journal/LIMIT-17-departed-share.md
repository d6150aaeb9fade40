# LIMIT-17: a disk that left an aggregated policy freed its share too early

Found by an independent test of limits (model-labelled). 88abd4d has it too.

- **Symptom:** One window had 118 to 132% of the limit.
- **Cause:** `ShareBalancer` kept a departed share only for a detached disk, only in memory, and only until any change of the policy.
- **Fix:** An attached disk's share also stays taken for one window, and is its own again if it returns. A change of the policy rescales a departed share like any other.
  A new leader takes what the stored shares leave of the total as departed. The policy's record says whether it has any share, so an unused policy's first disk does not wait.
- **Rejected:** Raising no share in a leader's first window, which would delay every waking disk after each election.
- **Test:** `DepartedMember.KeepsItsShareForAWindow` and `departed_share_is_freed_early.py`. `AggregatedPolicy.LetsAnAttachedDiskLeaveAndJoin` required the
  bug: the share at the other disks within 500 ms. It now requires that they get it only after the window.
- **Cost:** The other disks get the share 5 s later, or 10 s after a change of the leader. The optional field `PolicyRecord.has_shares`.
