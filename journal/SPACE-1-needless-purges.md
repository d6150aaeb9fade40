# SPACE-1: needless purges

Found by an independent test of the operator's tools and the admitted losses (model-labelled).

- **Symptom and cause:** Recoverable disks were purged after a staggered start, a jump of the leader's date, or another tenant's writes. The purger
  trusted the forecast of a rebuild and one clock reading, and did not know what a disk would free.
- **Fix:** Servers report the stored bytes of their home groups, their limit and, on request, each deleted disk's bytes. The purger keeps the newest
  disks that fit. A shortage from substitute copies or during moves must last 10 minutes. The retention must also pass on the leader's monotonic
  clock.
- **Test:** `LongRetention.ALeaderWithAWrongDatePurgesNothing`, `AFullPoolKeepsTheDisksThatWouldFreeNothing` and
  `SlowRebuildThatDoesNotFitPurgesOnlyAfterTenMinutes`.
- **Cost:** A new leader starts each retention again. New data can get `ENOSPC` for 10 minutes beside deleted disks after a second failure. A server
  of 88abd4d causes no early purge. New optional report fields, and one control message.
