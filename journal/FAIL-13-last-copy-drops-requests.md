# FAIL-13: a last full copy that drops requests is not evicted (open)

A lead from the fix of FAIL-10, shown in the simulator only (model-labelled).

- **Symptom:** During a catch-up that has not ended, a read waits for over 10 s, although the returned server and its substitute hold every write.
- **Cause:** `is_replaceable` (src/server/failure_detection.cc) counts a merge only for a late device request. Any other server that a group needs rejoins at once, which undoes the merge.
- **Attempt:** The rule of [FAIL-10](FAIL-10-hanging-read-of-last-copy.md) evicted such a server repeatedly. Not tried: keeping it out until the merge has started or timed out.
- **Test:** `Merge.ReplacesALastCopyThatDropsRequests` is an expected failure.
