# STALE-36: Servers skipped an honest replay in a sealed layer

Found by the test of the fix of [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md), which caused it, before its release (model-labelled):
`replication/upgraded_servers_skip_replay_of_released_host.py` and `replication/closed_handover_window_drops_honest_log.py --snapshot`.

- **Symptom:** Server B crashed just after acknowledged writes, and a snapshot was taken. B's partner crashed during the rebuild, and B returned from an image. The disk read 5 to 8 of 24 blocks as older data. Release 0.3.0 waited.
- **Cause:** Every member skipped a replayed write in a sealed layer, and answered `OK`. That assumed that each seal follows the replay. A host of 0.3.0 does not wait for it, and a server seals a detached disk without a log that is still on its former host.
- **Fix:** Every member applies the write, as in 0.3.0, after the checks of the session and the group.
- **Cost:** [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md) was open again, until the manager recorded which seals follow every replay. No format or message changes.
- **Tests:** `ReplayAfterSeal.*`. All four read older data with the skip.

| Rejected | Why |
| --- | --- |
| Only a complete member of a group without `needs_tombstones` skips the write. | Built. If both copies lose the write and the group is healthy again before the replay, the sectors read as older data instead of `EIO` (`FailsAReadAfterTheLossOfBothCopies`). That is a new wrong answer, and a forged replay only has to wait for a rebuild. |
| The same, until a server has a `lost_copy_epoch`. | Not built. One replaced device would remove the guard from the whole pool, and two rollbacks set no such epoch. |
| A healthy member refuses a write that it lacks. | Not built. The disk's reads of that whole group would wait indefinitely. |
| A healthy member stores the marker in the lowest unsealed layer. | Not built. It would protect the disk and leave the snapshots unchanged, but must spare the sectors that a layer in between has overwritten, and the members must agree on the layer. |
