# FAIL-28: a merge waits for its arbiter, which waits for the merge

- **Found by:** seed 21079325 at 004b6fa. It was not shown on processes.
- **Symptom:** A group never returned to two complete members, and the reads of one disputed sector waited for good.
- **Cause:** A free page of server 1 had become unreadable, and 13 s later the log's tail reached it. After a power loss, recovery could not read the page
  after its last commit, and took it for a commit that may have been acknowledged. The server therefore waited until every group had a complete copy elsewhere.
  It had held a last copy, so it was the arbiter of the merge that replaced it, and that merge's base is promoted only after the arbiter has answered.
- **Fix:** The [sync mark](../docs/store-format.md#sync-mark) already decides this: nothing is acknowledged before the mark covers it. If the mark is valid and below
  the first missing commit, the store is current and opens after the 10 s in which the error may prove transient. That also frees a last copy with an unreadable seal.
  A store that may really lack a commit now waits only for the groups that it holds or arbitrates.
- **Tests:** `Merge.AnArbiterReturnsAlthoughThePageAfterItsLastCommitIsUnreadable`, `DamagedLog.AnUnreadableSealDoesNotHoldBackALastCopy`,
  `DamagedLog.AnOutdatedStoreDoesNotWaitForTheGroupsOfOtherServers`. Each fails without the fix. Later changes moved the seed to another history, so it was run on 004b6fa with only this fix: it passes, and the group is complete 0.8 s after the store opens.
  `StaleStore.ASecondProcessDoesNotOutdateTheStoreOfAServerThatRejoins` needs a store that gets marked as outdated, so its set-up now also makes the sync mark unreadable.
- **Cost:** None.

## Rejected

The first idea was to let the arbiter drop the commit and keep its role. If that commit was acknowledged, it may hold the disputed write, which must then survive.
It may instead hold the fence of the next owner, who has then read the older contents. No other server knows which, so either choice can be a wrong answer.
An arbiter that has lost an acknowledged commit, which takes two unreadable pages, is therefore a failed server as in FAIL-7: the sector waits for a write, or for `server abandon`.

## Limit

The proof needs a writer that keeps the mark, which recovery reads from the last applied commit. It would not hold for the very first commit of release 88abd4d
after a return from 0.2.1. Such a store must run 0.2.1 again before an upgrade in any case.
