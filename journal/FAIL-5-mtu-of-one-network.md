# FAIL-5: an MTU mismatch on one network blocks failover

Found by an independent test of replication (model-labelled).

- **Symptom:** With one of two networks dropping large packets, a server's crash stalled I/O, and the rebuild never ended.
- **Cause:** A server chose the path to a peer by heartbeats alone, and returned to the faulty one as soon as it had reconnected.
- **Fix:** A path on which a connection has timed out is the second choice for 60 s. A probe on that connection was rejected, because it would block the heartbeats when both paths are faulty.
- **Test:** `Partition.AFailoverAvoidsANetworkThatDropsLargePackets`.
- **Cost:** While the fault lasts, one call per pair of servers and minute waits for the timeout of 2 s. Status does not report the path.
