# A mirror that became readable looked like another process

Found by the simulator (model-labelled), in seed 66,001,589. No release has mirrors.

- **Symptom:** A server ended at its join, because "another process has written commit 105". Its next start would have succeeded.
- **Cause:** A power loss left only the mirror of an unacknowledged commit, and one page of it was unreadable during the recovery. The check before the first write read that page, and found a complete mirror beyond the log.
- **Fix:** If the recovery found the next commit's mirror damaged, that commit counts as known. It is discarded, as if the page had stayed unreadable.
- **Cost:** In that case, the check misses another process that has written exactly one commit.
- **Test:** `CommitMirrorTest.AMirrorThatBecomesReadableIsNoCommitOfAnotherProcess`.
