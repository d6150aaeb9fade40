# VM-58: a repeated read returned a write that had no reply

Found by reading 460fe1b, which fixed [this](VM-30-resend-equals-new-write.md) for the NBD connections that the socket holder keeps.

- **Symptom:** A write overtakes a read that no server can answer, and the agent crashes. The next one repeats the read first, which returns the write's data. That breaks the rule of [VM-26](VM-26-reordered-resends.md).
- **vhost-user:** The read gets a new sequence number in the inflight region when it stalls, and before each write that overtakes it. The format is unchanged, and an agent of 0.2.1 repeats it in the right order too.
  My first idea was a flag in the number's top bit. That release would have copied the bit into all later numbers.
- **NBD clients that reconnect** choose the order themselves. The stall is not needed for the anomaly: a write and a later read that are resent in the opposite order show it too.
  So every read that arrives before such a connection's first reply is answered after the overlapping writes that arrive before it ends. The queues of a migrated guest get the same rule.
- **Failed attempt:** At first those writes overtook the read, like a stalled one. But the requests may be new, and the read then returned a later write against the documented order. The history recorder's profile `runs`
  showed that at seeds 41003 and 41004, for three reads. The read now runs in its order and keeps that data. It passes the backend a second time only to reach the limiter.
- **Rejected, not built:** storing the ranges of overtaking writes, and holding reads until they are resent. The agent cannot know whether the client has read the reply, so the read could wait for good.
- **Limit:** A client that resends a write only after it has got a read's reply. The [fault model](../docs/protocol.md#resent-nbd-writes) excludes it.

## A stall now takes 0.4 s

A read counted as stalled at once if no member could serve it, as in the first milliseconds of an agent. Writes then overtook healthy reads after each restart, so `OrderedWorkload` had to accept any overtaken read,
although the manual and the history recorder say 0.4 s. The pipeline now waits that long from the dispatch, and the test requires it.

## Tests

`OvertakenRead.*`, `LifeCycle.RestartRepeatsAStalledReadAfterTheWritesThatHaveOvertakenIt` and `LifeCycle.FirstReadOfARestoredGuestYieldsToAWriteOfAnotherQueue`.
