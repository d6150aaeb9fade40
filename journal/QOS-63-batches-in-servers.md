# QOS-63: a server's batches halved an unreserved writer at depth 1

- **Found by:** an independent test of the [batches of events](event-batching.md), on processes beside busy loops (model-labelled). No release has it.
- **Cause:** Only a reserved disk tells a server which latency it can absorb, so every other write waited up to three times for 1 ms.
- **Fix:** Servers [no longer batch their events](server-cpu-at-fleet-rates.md#batches-of-events). The cost is 8% of a starved server's CPU time in one small fleet.
- **Test:** `server_batches_slow_unreserved_writer.py`, which needs cores that nothing else uses, and is not in CI.
