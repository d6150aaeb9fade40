# STALE-36: Servers skipped an honest replay in a sealed layer

Found by the test of the fix of [ACCESS-2](ACCESS-2-replay-into-sealed-layer.md), which caused it, before its release (model-labelled):
`replication/upgraded_servers_skip_replay_of_released_host.py` and `replication/closed_handover_window_drops_honest_log.py --snapshot`.

- **Symptom:** Server B crashed just after acknowledged writes, and a snapshot was taken. B's partner crashed during the rebuild, and B returned from an image. The disk read 5 to 8 of 24 blocks as older data. Release 0.3.0 waited.
- **Cause:** Every member skipped a replayed write in a sealed layer, and answered `OK`. That assumed that each seal follows the replay. A host of 0.3.0 does not wait for it, and a server seals a detached disk without a log that is still on its former host.
- **Fix:** A member skips the write only if it is complete and its group relies on no unchecked store (`may_lack_writes`). A substitute applies it too, because a later merge depends on its lost marker.
- **Cost:** ACCESS-2 is open again on the members that apply the write. No format or message changes.
- **Tests:** `ReplayAfterSeal.*`. Three of them read older data without the fix.

## Still open: STALE-37

If the partner's copy is lost too, by a wipe, a removal or a rollback of its own, the group becomes healthy without the write. A replay that arrives only then is skipped, and the sectors read as older data instead of `EIO`.
No copy has the data, and a member cannot tell that replay from a forged one. The expected failure is `ReplayAfterSeal.FailsAReadAfterTheLossOfBothCopies`.

| Option | Why not |
| --- | --- |
| Every member applies every replay. | Built: that test passes. It removes the fix of ACCESS-2. |
| Members also apply it once a server has a `lost_copy_epoch`. | Not built. One replaced device would remove the guard from the whole pool, and two rollbacks set no such epoch. |
| A healthy member refuses a write that it lacks. | Not built. The disk's reads of that whole group would wait indefinitely. |
| A healthy member stores the marker in the lowest unsealed layer. | Not built. It would protect the disk and leave the snapshots unchanged, but must spare the sectors that a layer in between has overwritten, and the members must agree on the layer. |
