# STALE-32: A late partner discarded an acknowledged write that nobody had read (partly fixed)

- **Found by:** a reading of the manual, and `rollback_loses_write_for_good.py --variant unread` on real processes (model-labelled).
- **Symptom:** The pool and the host lose power just after a write. One device returns without it, and the partner starts 10 s late. The write was gone, without an event.
- **Cause:** The last writes of a session are always in doubt on the partner, and it offered only confirmed versions. Even without a new session, the copies then differed, and the next repair could read either.
- **Fix, for a disk that has had no new session:** an uncompared server offers its writes in doubt too, in a field that 0.3.0 ignores. A member takes one only while that write's session still has the fence, and is not open.
  That is the same as a request that arrives late, so the next session's repair settles it.
- **Report:** otherwise the partner discards the write, and a `disk_changed` event names the disk. Health is unchanged, because a plain power loss with a late server causes the same event.
- **Cost:** one more copy for each such write.
- **Test:** `WriteInDoubtOnLatePartner.IsRestoredBeforeTheNextSession`.

## After a new session

A new session has opened before the partner's return, as it does whenever the disk's agent is back first. A write in doubt may then take effect only if that session has not read its sector, and it must do so on all members at once.
These designs were worked out on paper, and not built:

| Design | Counterexample or obstacle |
| --- | --- |
| Each member records the ranges that it has served, and takes the offer if it has served none. | One member takes it, and the host reads the older data from another. A write that was never acknowledged then appears after that read, in a plain power loss. |
| The same in two phases, with reads blocked in between. | The partner fails after the first member has the write. The others must block those reads until it returns, against P3. |
| The host records its reads, and replays the write as a lost marker. | If the partner fails before the copy, a write that was never acknowledged makes the sector unreadable. |
| The host records its reads, fetches the data from the partner, and writes it again. | Safe, but the partner must delay its synchronization until each disk's host has answered, and serve reads as an incomplete member. It covers only the first new session, and no sealed layer. |

**The fix is the last design, with the data pushed instead of fetched,** so that nobody waits for a host:

1. The uncompared server offers such a *late write* before it replaces it. A complete member fetches the data, and sends it once to the host whose session is open (`LateWriteRelay`).
2. That host has recorded the ranges that it has read or changed in the group (`LateWriteFilter`). It writes the other sectors again as a part of the in-doubt repair, for which overlapping requests wait.
   It requires that the write is of the directly preceding session and of the top layer, that the group has had one uncompared server, and that it has replayed nothing and taken no snapshot ([STALE-39](STALE-39-late-write-after-a-snapshot.md)).

A write that was never acknowledged can take effect in this way too, but never after a read of its sector, as P2 allows.

Three things were missing at first:

- The server's early cleanup of superseded writes (`RangeReplacer`) discarded the write 1 ms after the join, before the synchronization could offer it.
- The script still lost the write in one of two trials. A confirmation is not durable, so the image can have the sector's previous write in doubt, and the new session's repair then gives the older data a higher version.
  A member now remembers its versions in doubt from when it became the unchecked copy, and passes on a write that is newer than those. It does so only if the write's session was never open on its process.
- The host learned the preceding session only from a server's first reply. A server that had copied the new fence from another one, or whose reply was lost, named none, and its groups got no rewrite
  (`staggered_start_discards_late_write.py`, 4 of 4 runs, and 0 of 3 now). Such a reply now has the predecessor from `SessionHistory`, in a field that 0.3.0 ignores. The test is `WriteInDoubtOnLatePartner.SurvivesARepeatedOpenRequest`.

**Cost:** a new message that 0.3.0 ignores. While a group has an uncompared server, its hosts insert each request into a set of at most 65,536 ranges per disk; otherwise that is one comparison.
The returning server needs a round trip to each member for each of its writes in doubt, and one more scan, after 100 ms, of a page that still has one. None of this was timed.

**Tests:** `*LatePartner*`, `LateWriteFilterTest.*` and `LateWriteSeeds`. Of 1,000 of those seeds, 260 rewrote a late write, and all passed. Without the record of accesses, 29 of 204 failed, but none of 500 ordinary seeds.

## What remains

The write is still discarded after a second new session (`WriteInDoubtOnLatePartner.SurvivesTwoSessionsThatHaveNotReadIt` is the expected failure), because the first one's record of reads has ended with it.
A durable record would need a write before each first read of a range. It is also discarded:

- after a snapshot, a block status request or 65,536 separate ranges;
- if the host of the new session is down or does not yet serve the group, or loses the message;
- if a server, or the one from which it copies the fences, restarts between the new fence and its first reply to the host, because the predecessor is not stored;
- with two uncompared servers, or with a host or a server of 0.3.0.

Where the repair has rewritten the sector, no event reports that.

Until an upgrade from 0.2.1 is finalized there is no replay, so a read can also be stale with a healthy host (`--variant unfinalized`). A server of 0.2.1 reports no position.
