# RESTORE-58: A second restore truncated a disk that `orphan recover` had enlarged

- **Found by:** an independent test of the restore fixes on processes (model-labelled).
- **Symptom:** An orphan of 8 MiB was recovered with 16 MiB. The restore of a backup that had the original record listed it with 8 MiB.
- **Cause:** Only a resize or a clone gave the servers a disk's size ([RESTORE-42](RESTORE-42-truncated-snapshot.md)).
- **Fix:** In a finalized pool, a recovered orphan counts as resized, and its first record writes the revocation with that size.
- **Test:** `RestoreIdentity.OrphanKeepsTheSizeOfItsRecovery`.
- **Cost:** One revocation for each recovery. No format change.
