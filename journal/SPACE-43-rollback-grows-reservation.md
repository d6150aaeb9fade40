# SPACE-43: a rollback enlarged reserved space without admission

Found by tests of snapshots and of the store on 0.3.0 (model-labelled): `snapshots/rollback_reserves_space_without_room.py`.

- **Symptom:** A disk was rolled back to a small snapshot, other disks filled the pool, and it was rolled forward again. Writes of disks with reserved space then hung.
- **Cause:** The successor was assumed to fit into its predecessor's room.
- **Fix:** The servers hold the difference of the sizes under the successor's id, and the rollback is refused without it.
- **Rejected, not built:** Holding the whole size refuses every rollback in a full pool. Holding the larger size under the predecessor's id counts it twice from the commit until the hold's release, which takes 60 s after a leader's crash.
- **Cost:** Such a rollback needs an answer from every server that is up. The held bytes can differ from the growth by one stripe in each group.

Test: `ReservedSpace.ARollbackToALargerSnapshotNeedsRoomForTheGrowth`.
