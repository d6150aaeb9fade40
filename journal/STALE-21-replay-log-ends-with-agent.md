# STALE-21: The replay log ended with the agent or the attachment

- **Found by:** a review of the fix of [STALE-19](STALE-19-host-replays-recent-writes.md) (model-labelled), on processes.
- **Symptom:** After a rollback, a restart of the agent or a migration before the server's return brought the stale read back, even on the NBD connection that got the acknowledgement.
- **Cause:** The log was in the agent's memory. Calling that a part of the fault model was wrong: the proof needs a host that has lost its memory.
- **Fix:** Each logged write also has a slot of 64 bytes in a mapped file of the socket directory. The slot's disk id is stored last, so a kill leaves no partial record. A release carries the disk's
  records through the manager, beside the limiter's state. An inherited write has no positions, and is replayed in any case.
- **Test:** `WriteReplay.Survives*`, `ReplayHandover.*`, `ReplayLogTest.*`, and both variants of `rollback_outlasts_replay_log.py`.
- **A regression on the way:** The in-doubt repair asks each member for a long range's holes. While one member's replay was pending, both questions went to the other, and a partial trim was
  undone by copying data: 1.07 s instead of 0.18 s in `ATrimThatReachedOneMemberDoesNotDelayARestart`. Such a request now waits for its member.
- **Another (seed 31508357 at 28dd051):** A server answers a revoked session's request with "not open", and the host learns the cause by opening again. A refused replay did not do that, and held the
  reads that would have, so they waited for good. It now reopens too. `WriteReplay.FindsOutThatItsSessionIsRevoked` is the test.

## Options

Only the chosen ones were built.

| Option | Why not |
| --- | --- |
| Save the log in the state file at a stop. | It misses a kill. |
| Keep it in the socket holder. | It misses the end of both processes, which a file in `/run` survives. |
| A release waits until its writes are recorded. | It adds up to 250 ms to each handover. In the outage that matters, the manager would fence the waiting owner after 3 s. |
| The manager writes the host's positions to etcd. | A host could then invalidate any store. |

## Cost

- One store of 64 bytes to shared memory per write, and no system call. The file grows in steps of 64 KiB and never shrinks: to about 2.5 MiB at 40,000 writes/s (computed), and 16 MiB while etcd is down.
- After a restart or a handover, the first read of each recently written group waits for one more round trip. The manager keeps a detached disk's last writes in memory until its next attachment.
- No CPU time was measured.

## What remains

- The manager kept the writes in memory only, and only the newest 16,384. That and two more gaps became [STALE-22](STALE-22-replay-log-ends-with-leader.md), which replaced the transfer in the release.
- A pool that is not finalized has no replays, like 0.2.1.
- The random runs still excuse every change of owner, because their record does not tell a release from a forced move.
