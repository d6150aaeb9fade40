# STALE-39: An unacknowledged write appeared after a snapshot that lacks it

A regression of the fix of [STALE-32](STALE-32-write-in-doubt-on-a-late-partner.md). No release has it.

- **Found by:** the test of that fix, `late_write_appears_after_snapshot.py`, on processes (model-labelled).
- **Symptom:** The pool loses power during a snapshot, and only a late server has a write of the new top layer. The next session takes a snapshot. When that server returns, the disk differs from the snapshot, although no client has written.
- **Cause:** The host inferred "no snapshot since the write" from "the write is in the top layer". An interrupted snapshot and the next one create the same top layer.
- **Fix:** The invariant is that whatever observes a sector tells `LateWriteFilter`, either with `record_access` or, if it observes the whole disk, with `stop`. `freeze_layer` now calls `stop`.
  `stop` is also final now: it used to leave out a group that the session started afterwards.
- **Cost:** none. A write that only a late server has was already meant to be discarded after a snapshot.
- **Tests:** `ReplayTransfer.UnacknowledgedWriteOnALatePartnerDoesNotFollowASnapshot`, which fails without the fix, and `LateWriteFilterTest.StartsNoGroupAfterAStop`.

The other events after which a late write must not appear, checked by reading:

| Event | What excludes the write |
| --- | --- |
| read, write or zero | `record_access`, also if the request then fails or the space gate omits it |
| block status, list of changes, or a large zero that skips holes | each sends a query before it uses the allocation map, which calls `stop` |
| snapshot, clone or export of the attached disk | `freeze_layer` |
| the same while the disk is detached, another owner, a restart of the agent or a raised counter | a session in between, so the write's session is not the previous fence |
| rollback | the disk has another identifier |
| replay | the replay count |
