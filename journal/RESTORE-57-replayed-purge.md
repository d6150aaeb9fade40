# RESTORE-57: A backup repeated a purge that an earlier restore had undone

- **Found by:** the [restore seeds](restore-seeds.md), in the simulator.
- **Symptom:** A disk is purged, a backup is taken, and etcd is lost before a server has stored the purge. The operator restores an older backup, and uses the returned disk.
  A second restore, of the newer backup, purged that disk with its later writes. The same held for a rollback, and for a deleted snapshot that had got a clone.
- **Cause:** A backup's purges, released layers and retired records took effect whatever the servers had seen since.
- **Fix:** A backup that precedes the pool's last restore, by the restore epoch in the servers' map, makes no server drop data by itself.
  - The restore leaves out its purges and released layers. The leader repeats those that a server has stored, as for any purge after a backup.
    A purged disk of which only data remains is an orphan, unless its host reports it. Unused layers are released again after the scans.
  - A retired disk is listed again if a host's token has an attach epoch from after its retirement, or [no server has stored the retirement](RESTORE-60-snapshot-of-a-returned-disk.md). It is named `recovered-ID` until its host reports its name.
    If it has a successor or a predecessor, it starts a lineage of its own.
- **Options that failed:** A server ignoring a purge below its fence, by reasoning: a server that was down has no such fence, and the leader would repeat its purge.
- **Tests:** `UndoneRemoval.*` and `UndoneCommand.*`. The restore seeds no longer purge a returned disk again; 900 of 900 passed.
- **Cost:** After such a restore, a disk whose purge no server had stored must be deleted again. No format change.
- **Limit:** A snapshot that the backup has as deleted is deleted again, although the earlier restore had listed it. Its clones keep their data.
