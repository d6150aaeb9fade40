# FAIL-8: an MTU mismatch on one rack's uplink evicted the healthy rack

Found by an independent test of replication (model-labelled).

- **Symptom:** With an uplink that dropped large packets, the other rack was evicted in half of the faults, and I/O waited until the fault ended.
- **Cause:** Each server's probe moved on to a peer in its own rack, and passed. Both sides then blamed their successor across the uplink.
- **Fix:** While its successor's probes fail, or any peer reports lost large packets, a server asks the hosts for large echoes. If fewer than half return one within 1.5 s,
  it reports itself and blames nobody. Hosts that only its peers have count too. A first version also required small echoes, and failed on real processes, probably because
  a blocked connection passes none and no TLS handshake completes.
- **Test:** `Partition.ARackWhoseUplinkDropsLargePacketsIsEvicted`.
- **Cost:** If most hosts are silent during such a fault, healthy servers report it too, until the hosts answer or their connections time out.
