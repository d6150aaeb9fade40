# SPACE-12: a purge for an estimated data limit

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** A restart of the pool without one large server purged recoverable disks, at 75% of the data limit.
- **Cause:** A server assumes the mean for a capacity that no heartbeat has told it. The manager took the resulting limit for a shortage.
- **Fix:** While an active server's capacity is unknown, a server reports its own capacity, the upper bound of its limit.
- **Test:** `LongRetention.RestartWithoutOneLargeServerPurgesNothing`.
- **Cost:** Until the missing server starts or is drained, a restarted server causes no purge at its data limit.
