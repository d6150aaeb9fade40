# SPACE-14: a writable prefix without room for the stored data

Found by an independent test of the admitted losses (model-labelled). A regression from SPACE-4.

- **Symptom:** After a restart with under 5% of the file system free, a server with a sparse file took no overwrite or trim, and deleted disks were purged.
- **Cause:** The prefix was the allocated part of the file, which leaves the store no spare segment.
- **Fix:** After the store's recovery, the prefix grows to what its data and 16 segments need, within 95% of the free space.
- **Test:** `WritablePrefix.TakesTheLastFreeSpaceOnlyForTheStoredData`. The reproduction's overwrite and trim complete.
- **Cost:** Such a server may leave less than 5% of its file system free. The warning in status has the size before the growth.
- **Open:** The server still refuses new data, so deleted disks are purged, and the reproduction fails.
