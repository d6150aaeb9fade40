# MOVE-28: a short ownership lost its predecessor's release

Found by the simulator (model-labelled), in seed 1,960,000,531 at 953cf9a1.

- **Symptom:** Requests of a migrating disk with a limit were pending for 11.5 s after healing, although no host had failed since.
- **Cause:** The source released the disk at the end of its own wait of 6 s. The destination's client had gone, so the disk returned 110 ms later, before the destination had fenced every group.
  Only an exclusive session could release a disk, so the source waited for another 6 s.
- **Fix:** A session also releases the disk if its predecessor had released it, its attach epoch has had no other session, and no server has refused it. Its fences would have stopped nobody.
  Its limiter began with the predecessor's lead, and passes that on.
- **Rejected:** A drain that waits for the fences, or a later status. With a destination that reaches no server, the first adds the manager's 3 s to the wait, and the second keeps the disk there.
- **Test:** `MigrationFault.OwnerWhoseSessionEndsBeforeItsFencesPassesTheReleaseOn`. The seed passes on its commit with this change alone.
