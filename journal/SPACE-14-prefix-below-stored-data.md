# SPACE-14: a writable prefix without room for the stored data

Found by an independent test of the admitted losses (model-labelled). A regression from SPACE-4.

- **Symptom:** After a restart with under 5% of the file system free, a server with a sparse file took no overwrite or trim, and deleted disks were purged.
- **Cause:** The prefix was the allocated part of the file, which leaves the store no spare segment.
- **Second cause:** The smaller capacity lowers the data limit of every server, and the purger took that for a lasting shortage.
- **Fix:** After the store's recovery, the prefix grows to what its data and 16 segments need, within 95% of the free space. Heartbeats say that a capacity is reduced,
  and reports that a limit depends on one. The purger then waits 10 minutes, and purges only if that brings the server below its limit.
  Never purging would leave lasting `ENOSPC` beside deleted disks on a file system that is too small for good.
- **Test:** `WritablePrefix.TakesTheLastFreeSpaceOnlyForTheStoredData`, `ReducedCapacity.*`, `SlowReducedCapacity.*`.
- **Cost:** Such a server may leave less than 5% of its file system free. The warning in status has the size before the growth. New data can get `ENOSPC` for 10 minutes beside
  deleted disks. Two optional fields.
- **Lead that did not show:** A failed server's last heartbeat keeps the limit reduced, but delays a purge that makes room only by those 10 minutes
  (`SlowReducedCapacity.OfAFailedServerDelaysAPurgeByTenMinutesAtMost`).
