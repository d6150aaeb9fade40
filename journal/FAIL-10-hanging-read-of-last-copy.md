# FAIL-10: a read that hung on a last full copy prevented the merge

Found by an independent test of the store (model-labelled).

- **Symptom:** During a catch-up, a read waited for the whole 40 s of a media error, although the substitute had the sector.
- **Cause:** A late read evicts only if every group stays available, and a group that needed a merge counted as unavailable.
- **Fix:** For a late read, a group counts as available if it can have a merge with arbiters. The server stays out until the read ends.
  Applied to a server that drops requests, the same rule evicted it repeatedly, so that server still stays while a group needs it.
- **Test:** `Merge.ReplacesALastCopyWhoseReadHangs`. The reproduction's read takes 1.6 s.
- **Cost:** One late read can start a merge, whose disputed sectors then wait for the server's return.
