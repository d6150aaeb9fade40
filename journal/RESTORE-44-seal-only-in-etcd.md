# RESTORE-44, RESTORE-54, RESTORE-55: a restore loses the seal of an unused disk

Found by independent tests of snapshots, of the operator's tools and of restores on a real cluster (model-labelled).

- **Symptom:** After a restore, a running clone showed its origin's later writes (RESTORE-44), or hung once the origin was purged (RESTORE-54).
  The next snapshot got the lost one's id, and `export --backing` accepted the wrong file (RESTORE-55).
- **Cause:** A disk without a session since its last snapshot was sealed only in etcd. Servers learned of that by their poll, and saved nothing for a disk without a fence.
- **Fix:** Every snapshot is sealed by a session. A server also saves the layer state of a disk without a session, under a fence below all sessions, which covers the snapshots of 0.3.0.
  The sealer's attach epoch would end a hook's right to attach a blank disk, so `blank_attach_epoch` follows it.
- **Rejected:** A session only for disks that were never attached misses a second snapshot of a detached disk. Sealing by a clone's view misses exported snapshots.
- **Cost:** A snapshot of an unused disk now needs every placement group, and one more commit. If etcd is lost within the next second and all servers restart,
  they take the sealer's session for an attachment, and that disk needs `--force` once.
- **Tests:** `RestoreIdentity.SealOfAnUnusedDiskSurvivesAnImmediateLoss`, `.SnapshotsLeaveADiskBlankOnlyUntilItsFirstAttachment`, and the [restore seeds](restore-seeds.md).
  `SavedLayerState.SequenceCoversTheLabelOfADiskWithoutASession` replaces a test that expected the label to stay unsaved.
  `restore_lets_origin_write_into_clone.py` paused the servers before the snapshot, which is now refused, so it pauses them after it.
