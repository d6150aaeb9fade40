# RESTORE-43: after a restore, an export has another snapshot's data

Found by independent tests of snapshots and of the operator's tools on a real cluster (model-labelled).

- **Symptom:** The backup had a reader `db@nightly@host-1`. After the restore, the name `db@nightly` passed to another snapshot, and its export reused that reader.
- **Cause:** A reader is found by its name. The API refuses to delete or rename what a reader uses, but a restore did both without ending it.
- **Fix:** `CatalogChange` ends the readers of a disk that gives up its name, and those of a snapshot that it deletes. Every path goes through it.
  An attachment also compares the stored reader's ids, because a restore by 0.3.0 may have left such a reader. It is refused until that one is detached.
  The restore seeds also found that a reader from the backup stayed although the servers had revoked it, so its next export failed. `recover_layers` now ends it.
- **Failed:** Ending each restored reader that its host's inventory lacks. That ended running exports of hosts that had lost their state file, in 3 of 300 snapshot seeds.
  Such a reader now stays listed under its own snapshot, until it is detached.
- **Cost:** A running export fails if a restore renames its disk.
- **Tests:** `RestoredReader.*`, `RestoreIdentity.ReaderThatWasRevokedAfterTheBackupEnds`, and the [restore seeds](restore-seeds.md).
