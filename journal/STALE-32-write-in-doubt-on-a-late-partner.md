# STALE-32: A late partner discarded an acknowledged write that nobody had read (partly fixed)

- **Found by:** a reading of the manual, and `rollback_loses_write_for_good.py --variant unread` on real processes (model-labelled).
- **Symptom:** The pool and the host lose power just after a write. One device returns without it, and the partner starts 10 s late. The write was gone, without an event.
- **Cause:** The last writes of a session are always in doubt on the partner, and it offered only confirmed versions. Even without a new session, the copies then differed, and the next repair could read either.
- **Fix, for a disk that has had no new session:** an uncompared server offers its writes in doubt too, in a field that 0.3.0 ignores. A member takes one only while that write's session still has the fence, and is not open.
  That is the same as a request that arrives late, so the next session's repair settles it.
- **Report:** otherwise the partner discards the write, and a `disk_changed` event names the disk. Health is unchanged, because a plain power loss with a late server causes the same event.
- **Cost:** one more copy for each such write.
- **Tests:** `WriteInDoubtOnLatePartner.IsRestoredBeforeTheNextSession`; `SurvivesASessionThatHasNotReadIt` is the expected failure.

## What remains

A new session has opened before the partner's return, as it does whenever the disk's agent is back first. A write in doubt may then take effect only if that session has not read its sector, and it must do so on all members at once.
These designs were worked out on paper, and none was built:

| Design | Counterexample or obstacle |
| --- | --- |
| Each member records the ranges that it has served, and takes the offer if it has served none. | One member takes it, and the host reads the older data from another. A write that was never acknowledged then appears after that read, in a plain power loss. |
| The same in two phases, with reads blocked in between. | The partner fails after the first member has the write. The others must block those reads until it returns, against P3. |
| The host records its reads, and replays the write as a lost marker. | If the partner fails before the copy, a write that was never acknowledged makes the sector unreadable. |
| The host records its reads, fetches the data from the partner, and writes it again. | Safe, but the partner must delay its synchronization until each disk's host has answered, and serve reads as an incomplete member. It covers only the first new session, and no sealed layer. |

Until an upgrade from 0.2.1 is finalized there is no replay, so a read can also be stale with a healthy host (`--variant unfinalized`). A server of 0.2.1 reports no position.
