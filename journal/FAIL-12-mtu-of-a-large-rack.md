# FAIL-12: an MTU mismatch on the uplink of a larger rack evicted healthy servers

Found by an independent test of the store (model-labelled). It remained of [FAIL-8](FAIL-8-mtu-of-a-rack.md).

- **Symptom:** With two racks of four servers, 2 of 19 faults stalled I/O until they ended. A healthy server was evicted for a slow network or for lost large packets.
- **Cause:** A server probes four peers in 3 s, in index order. If all were in the faulty rack, it blamed its own network.
- **Fix:** Until it has probed every peer, a server to which most hosts return a large echo does not count lost probes, as loss or as latency.
- **Test:** `Partition.LargeRacksWhoseUplinksDropLargePacketsInTurnAreEvicted` evicted a healthy server at 6 of 6 seeds before.
- **Cost, not measured:** A server that exchanges large packets with the hosts but with no server is evicted after 3 s per four peers, instead of 3 s.

## Still open: evictions for silence

After the fix, the script held twice, with 16 faults and stalls of at most 8.0 s. In a third run, on overloaded cores, the fourth fault stalled I/O until it ended after 28 s.
The faulty rack had evicted three healthy servers with "does not answer". That was not traced. A large message probably blocked the connections that carry the heartbeats.
Not tried: a server that gets no large echo from the hosts evicts no silent peer.
