# SNAP-4: two hangs in a healed pool

Found by the simulator (model-labelled), in 2 of 19,250 seeds at 6d768e29. The causes are unrelated, and only one involves snapshots. Neither gave a wrong answer.

## A seal that the session had not heard of (seed 550,003,668)

1. The second round of a seal reaches one server, which is then cut off with the owner.
2. The next session opens without that server. It finds acknowledged writes of the frozen layer in doubt, and plans their repair.
3. A metadata restore takes the highest seal that any server reports, and publishes it.
4. The servers refuse the repair, because its layer is sealed. The host repeated it every 100 ms, and the overlapping requests waited for good.

The second round starts only after every member has every write of the layer, so that repair changes no contents.

| Option | Verdict |
| --- | --- |
| The restore publishes only a seal that all members report. | A copy of the fences can spread it after the session has opened. |
| Servers accept a repair in a sealed layer. | A host could then change a snapshot that other disks are cloned from. |
| The host opens a new session. | It must first abandon writes that hold back clients' reads, which only a fenced session does. |
| **The server answers `kSealed`, and the host ends that step of the repair.** | A rewrite that another member has stored has the same contents. The replay log omits it, because it has no position on the refusing server. |

`SealThatOnlyADownServerKnows` hangs without the change, in the repair's read and in its write.

## A position that no sync mark covered (seed 1,850,001,347)

1. A power loss leaves an intact last commit without its sync mark. The recovery applies it, and the join records its sequence, 269.
2. The server loses power again before its first write, which would have written the mark.
3. A bit of that commit flips. The next recovery rightly discards it, because nobody has relied on it, and ends at 268.
4. The store counts as rolled back. It was the arbiter of a merge, so it could not join, and the disputed sectors waited for it.

| Option | Verdict |
| --- | --- |
| Write the mark before the join. | On a shared volume, another process may still be writing. |
| Always discard such a commit. | Its successor may have overwritten the pages that it freed. |
| Count a discarded commit in the position. | That hides a real rollback by one commit. |
| **Join with the position and the label from before that commit.** | Every position on which another node relies is covered by a mark or a mirror. |

A server of 0.2.1 still records the higher position. If it crashes before its first write and the upgraded program starts next, that store counts as rolled back until 0.2.1 has run on it once more.

`TornCommit.IsNoRollbackIfItIsDamagedAfterAJoin` fails without the change. My first guess was that the flipped bit had hit an acknowledged commit, against the fault model.
