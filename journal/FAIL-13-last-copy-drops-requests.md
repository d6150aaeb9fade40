# FAIL-13: a last full copy that dropped requests was not evicted

A lead from the fix of FAIL-10, shown in the simulator only (model-labelled).

- **Symptom:** During a catch-up that had not ended, a read waited for over 10 s, although the returned server and its substitute held every write.
- **Cause:** `is_replaceable` counted a merge only for a late device request. Any other server that a group needed rejoined at once, which undid the merge.
  A first attempt, with only the rule of [FAIL-10](FAIL-10-hanging-read-of-last-copy.md), therefore evicted it repeatedly.
- **Fix:** A server with any problem stays out while a merge can replace it. After 3 s, one that is still needed forgets its dropped requests and rejoins,
  because only traffic can show its recovery. The optional field `awaits_merges` announces this, so servers of earlier releases are treated as before.
- **The opposite mistake:** A server with one hanging read stayed out even if no merge was possible. It now rejoins then, unless its device is stuck.
- **Safety:** Only the times of evictions and joins change. The map transitions are the same.
- **Test:** `Merge.ReplacesALastCopyThatDropsRequests`, `Merge.ALastCopyThatHasDroppedRequestsReturnsIfNoMergeStarts`, `Merge.ALastCopyWhoseReadHangsReturnsWhenAServerOfTheMergeFails`.
- **Changed test:** `FailureDetection.KeepsAServerThatDroppedRequestsWhileAGroupNeedsIt` required this bug: it forbade the eviction although the map allowed a merge.
  It keeps its assertions, and the former member now stays down. The second test above has its earlier case, a merge that cannot start.
- **Cost:** One dropped request can start a merge. Its disputed sectors, or the group if the merge does not start, then wait for 3 s.
