# RESTORE-45: a restore loses a clone that was never attached

Found by independent tests of the operator's tools and of snapshots on a real cluster (model-labelled).

- **Symptom:** The clone was neither listed nor an orphan, so the deletion of its origin freed its data. The same held for a disk after a rollback.
- **Cause:** Only a session told the servers of a clone, and the scan found orphans by their fences.
- **Fix:** `CatalogChange` writes a revocation with the ancestors and the size for each new clone. Servers save that under a fence below all sessions, so scans, fence transfers and purges need no new case.
  A disk without data is an orphan too if it has had a snapshot.
- **Rejected:** A session for each clone would send two opens per clone to every server, and would need every placement group.
- **Cost:** One etcd entry for each clone, and a fence and a label on each server. A clone from the last second before the loss of etcd is still lost, like every later deletion of its origin.
- **Tests:** `RestoreIdentity.CloneWithoutASessionIsAnOrphanThatKeepsItsAncestors`, and the [restore seeds](restore-seeds.md).
