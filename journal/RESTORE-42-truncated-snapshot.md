# RESTORE-42: a restore truncates a snapshot from after a resize

Found by independent tests of snapshots and of the operator's tools on a real cluster (model-labelled).

- **Symptom:** A snapshot of 32 MiB returned with the 16 MiB of the backup's record. An incremental export on it lacked data.
- **Cause:** Only etcd knew sizes. `recover_layers` copied the size of the restored disk record.
- **Fix:** The opens that freeze a layer carry the snapshot's size, and servers keep one entry per size in `LayerState`. A resize during the freeze repeats it.
  The revocations of a resized disk and of a clone carry its size, so a restore also recovers the size of a detached disk, and `min_size_bytes` of such an orphan is exact.
  An entry names the *last* layer of its size. A missing entry, as after a freeze by an agent of 0.3.0, then gives a later size, which truncates nothing.
- **Rejected:** A size in `LayerTable` reaches the servers only with their poll, after the command has succeeded.
- **Cost:** New fields that 0.3.0 ignores. A resize writes a revocation. A resize in the last second before the loss of etcd is still lost, unless a host or a snapshot has it.
- **Tests:** `RestoreIdentity.SnapshotsKeepTheSizesOfTheirInstants`, `.SnapshotKeepsAResizeDuringItsFreeze`, `LayerTable.FrozenSizes*`, and the [restore seeds](restore-seeds.md).
