# RESTORE-57: a backup repeats a purge that an earlier restore had undone (open)

Found by the [restore seeds](restore-seeds.md), in the simulator.

- **Symptom:** A disk is purged, a backup is taken, and etcd is lost before a server has stored the purge. The operator restores an older backup, and uses the returned disk instead of deleting it again.
  A second restore, of the newer backup, then purges that disk with its later writes.
- **Cause:** A backup's purges and retired records take effect whatever the servers have seen since.
- **Options, none of them built:** The restore could leave out the purges, and the leader repeat each one unless a server has a later session of that disk. That needs a scan for every purged id.
- **Workaround:** Delete such a disk again, as the manual says. Take a backup after each restore, and restore only the newest one.
- **Test:** `RestoreIdentity.DiskThatWasUsedAfterALostPurgeSurvivesTheBackupOfThatPurge`, an expected failure.
