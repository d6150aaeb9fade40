# Releasing snapshots

## Problem

After [the port](snapshot-port.md), snapshots needed `snapshot enable`. Only 6,324 of the 50,000 seeds had run, two checks had been [weakened](review-of-checks-in-0.3.0.md), every restore of the seeds
used a current backup, and seven rules had no directed test.

## A wrong answer

Three of the first 7,100 new seeds showed a snapshot that changed, or a write in doubt that took effect after a read (945,000,023, 1,945,000,481 and 1,945,001,773 at 3b422945). The cause was one:

1. A server stores an unacknowledged write, retains the confirmed version beneath it, and fails.
2. The next session reads past that write. A snapshot is taken and deleted, and the other copies collect the confirmed version.
3. The server returns. The source lacks a confirmed version, which looks like a rollback, so the server offers it, and erases nothing above it meanwhile.
4. The source declines. Without layers the page is repeated until the source has the version. The port had turned that off for layers, and so the write in doubt outlived the promotion.

| Option | Why not |
| --- | --- |
| Erase the write in doubt at once | It releases the retained version, which a rolled-back source needs. |
| Repeat every page with a declined offer | A retry waits 100 ms, and after a night's deletions most pages have one. |
| **Repeat the page if a declined version is a retained one, and ignore that version then** | |

The three seeds pass on 3b422945 with this change alone.

## Garbage beneath a write in doubt (SNAP-1)

A write in doubt may be undone, so the collector keeps the released data beneath it. The seeds' check had been taught to accept that. With the strict check back, three ways showed in which an acknowledged
write stays in doubt on an idle disk:

| Cause | Found by | Fix |
| --- | --- | --- |
| A new member copies it before the watermark arrives. | the earlier expected failure | The host owes its watermark to each member that joins. The port had rejected owing it to all servers at each map change. |
| The watermark's ping is lost with its connection. | seed 1,945,002,336 | The host owes it again on each new route. |
| A returning member is promoted before its comparison of the writes in doubt ends. | seed 1,545,003,745 | The synchronization confirms those of a disk's top layer itself. |

Letting the promotion wait for that comparison would have been simpler, but it takes two round trips for each range, one after the other. Letting the collector ask the partner would have covered all three, as a further mechanism.

Two more seeds, 1,945,003,900 and 1,547,001,483, showed that the strict check demands too much. A disk that was detached after its host's crash, and a group that continues from an old copy after an accepted loss,
have writes that really are in doubt, and the next session may need the data beneath them. The check accepts only those two cases.

SNAP-1 stays open for the rest. In seed 1,945,005,840 the source has lost the write's data during the catch-up, so there is nothing to copy as confirmed. In 1,545,005,557 a merge's base has the write in doubt, and passes it on.
A store cannot confirm one version without storing its data again. With such a call, the collector's question to the partner would end both, and replace the three fixes.

## The checks

| Check | Now |
| --- | --- |
| `ENOSPC` in a full pool | An overwrite may fail only if a snapshot call, or the disk's creation as a clone, can have followed the sector's last write. After a call that has failed, any may, because the manager repeats the freeze at an unknown time. |
| the bytes that a deletion writes | The 72 KiB were 24 KiB of the idle device probe, and three commits of 16 KiB: the label, the erasures and the catch-up cursor. Each has a sync mark of 4 KiB, which the archive lacked. The bound is now 48 KiB above an idle period. |
| restores | 30% of the runs that end with deletions first take a backup, create and delete snapshots and clones, restart some servers, and restore that backup. |

The first form of the `ENOSPC` check failed 2 of 200 seeds wrongly: a clone's history starts with writes that stand for what it inherits.

Each rule was removed by an uncommitted patch.

| Removed | Failing test |
| --- | --- |
| the page is repeated for a retained version | `WriteInDoubtAboveACollectedVersionEndsInACatchUp` |
| the three fixes of SNAP-1 | `NewMemberFrees…`, `WatermarkThatWasLost…`, `ReturningMemberFrees…` |
| the seal repeats its second round after a replay | `SealRepeatsItsSecondRoundAfterAReplay`, for an attached disk |
| a trim of a deferred sector demands a tombstone | `TrimOfASectorThatIsDeferred…`, by the request's flag |
| the collector waits for etcd's confirmation of its map | `HidesNothingUntilEtcdHasConfirmedTheMap` |
| a standby host's view is signed | `StandbyHostCannotClaimOtherAncestors` |
| the saved sequence number waits for the labels | both tests of `SavedLayerState`, one with a label above 48 KiB |

The seal's test passed without its rule in three forms. In each, an eviction outlasted the manager's request, whose repetition sealed again. Both members are now rolled back, so that none is evicted.

One case still has no directed test: a failure between a synchronization's tombstone and its erasure.

## The seeds

54,350 distinct seeds ran, in blocks of 250 to 1,500 from 545,000,000 on, in both store formats, with and without planned restarts. They were spread over the changes above, so only the last row has all of them.

| Code | Seeds | Failures |
| --- | --- | --- |
| 3b422945 | 7,100 | 3: the wrong answer |
| with its fix, and the strict check for garbage | 8,000 | 3: two causes of SNAP-1, and the detached disk |
| 878d30aa | 20,000 | 3: the rest of SNAP-1, and the accepted loss |
| 6d768e29 | 19,250 | 3, below |

They had 384,196 snapshots, 212,183 deletions, 83,200 clones, 2,920 rollbacks to a snapshot, 98,797 merges, 55,118 migrations, 61,280 leaves, 10,721 groups with an accepted loss, 10,570 restores of a current backup
and 11,462 of an outdated one. 11,655 endings had a server start from an old image. Every workload trims. No snapshot changed after the first fix.

| Seed at 6d768e29 | Finding |
| --- | --- |
| 1,548,000,552 | A clone's client read its own unanswered write, and saw it take effect again after a later one. The seeds' NBD clients have no process name and outlive their host's power loss, so the agent admits each reconnection as new, and holds no resent read. With only the two reconnections at 22.57 s admitted as possible resends, the log is the same until 22.91 s, and the seed passes. The clients still have no name. |
| 1,850,001,347 | Two groups wait for good for a server whose store is refused as too old. A bit of it was flipped while it had no power, perhaps in its last commit. Not examined further (SNAP-4). |
| 550,003,668 | All groups are complete, but a session still repairs its writes in doubt, and a read and a write get no reply. Not examined further (SNAP-4). |

## Reads with 100 snapshots

The simulator's devices hide the cost. On processes, a read took 45 us of the servers' CPU time against 28 in format 2, and 50 against 28 in format 1. One disk's rate was the same on an idle machine, and
73 to 79% in format 1 on a loaded one. A profile in format 2 has a fifth of the samples in the memtable, which is searched once for each layer that it holds. Searching from the top layer down until the
range is covered is untried.

## The setting

A restore marks each disk until the servers have reported its layers, which makes the manager rewrite every record. The setting in the map had spared pools without snapshots that. Setting it at the first snapshot
would have kept two kinds of restore, of which most tests take only one. Every finalized pool now takes the marking path.
