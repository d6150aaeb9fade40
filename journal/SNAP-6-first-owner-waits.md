# SNAP-6: The first owner of a disk with a snapshot waited as after a host's failure

- **Found by:** an independent test of the restore fixes on processes (model-labelled), before any release.
- **Symptom:** The first request of a disk that had a snapshot before its first attachment took 2.2 s, or 5.3 s with a limit, instead of 0.1 s.
- **Cause:** Since [RESTORE-44](RESTORE-44-seal-only-in-etcd.md), a sealer takes the first attach epoch of such a disk. The feed had no state in which to mark that epoch as released.
- **Fix:** The predecessor also counts as released if it is the record's `blank_attach_epoch`, and the disk was never restored.
- **Test:** `RestoreIdentity.FirstOwnerDoesNotWaitForTheSealerOfAnUnusedDisk`.
- **Cost:** None.
