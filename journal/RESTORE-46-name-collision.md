# RESTORE-46: a second restore puts `recovered-ID` over another disk

Found by independent tests of the operator's tools and of snapshots on a real cluster (model-labelled).

- **Symptom:** An attached disk `recovered-ID` lost its record. If one transaction had both, etcd refused it, and every leader resigned.
- **Cause:** Four places derived a name without checking that it was free, and the writer put any record under any name.
- **Fix:** `choose_free_name` picks all such names. `CatalogChange` tracks which id holds each name, and the writer fails an operation that writes or removes another id's name, or one key twice.
  `LayerCollector` repeats a refused batch. A late host takes the name back from the new disk, and no hook attaches that disk, because an earlier restore may have given its name to other contents.
- **Rejected:** Naming the disk by its own new id avoids most collisions, but breaks scripts that expect the former id.
- **Cost:** A name may have a suffix. A detached `recovered-ID` of an earlier restore becomes an orphan, like any disk from after the backup, and its name can then lead to the snapshot's contents.
- **Tests:** `SecondRestore.*`, `RestoreIdentity.DeletedDiskOfTheBackupTakesNoOtherDisksName`, and the [restore seeds](restore-seeds.md).
