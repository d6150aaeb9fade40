# STALE-10: A write-zeroes after an abandonment did nothing

- **Found by:** an independent test of the clients (model-labelled).
- **Symptom:** A backup that was restored after `server abandon --accept-data-loss` kept 31 of 32 MiB of old data, which block status
  reported as a hole.
- **Cause:** The host's cache of holes assumed that only its session changes the disk. The abandonment brought back trimmed data.
- **Fix:** The host drops a group's cache when the group changes in the map, and while it is unavailable.
- **Test:** `LastCopy.AZeroingAfterAnAbandonmentDoesNotSkipAFormerHole`.
- **Cost:** After a failover, a large trim or a write to a full pool repeats its block status in the changed groups.
