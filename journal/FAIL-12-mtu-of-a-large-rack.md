# FAIL-12: an MTU mismatch on the uplink of a larger rack evicted healthy servers

Found by an independent test of the store (model-labelled). It remained of [FAIL-8](FAIL-8-mtu-of-a-rack.md).

- **Symptom:** With two racks of four servers, 2 of 19 faults stalled I/O until they ended. A healthy server was evicted for a slow network or for lost large packets.
- **Cause:** A server probes four peers in 3 s, in index order. If all were in the faulty rack, it blamed its own network.
- **Fix:** Until it has probed every peer, a server to which most hosts return a large echo does not count lost probes, as loss or as latency.
- **Test:** `Partition.LargeRacksWhoseUplinksDropLargePacketsInTurnAreEvicted` evicted a healthy server at 6 of 6 seeds before.
- **Cost, not measured:** A server that exchanges large packets with the hosts but with no server is evicted after 3 s per four peers, instead of 3 s.

## Hosts that had reconnected cleared the faulty rack

- **Symptom:** On overloaded cores, 2 of 10 further faults stalled I/O, for 14 s and until the end. In the second, a healthy server was evicted, and three faulty ones reported no problem.
- **Cause (inferred; the simulator gives the same evictions):** A host replaces a blocked connection after 3 s. Its first ping, which announces echoes, is lost
  with the large test write. The server then took it for a host of 88abd4d, which counts in the server's favor.
- **Fix:** A host counts as an older one only once its first ping has arrived.
- **Test:** `Partition.ARackThatDropsLargePacketsIsEvictedAfterItsHostsHaveReconnected` stalled at 6 of 6 seeds before.

## Evictions for silence

- **Symptom:** In 1 of 20 faults, the faulty rack evicted three healthy servers with "does not answer".
- **Cause (inferred, likewise):** A large message, such as a map, blocks the connection that carries the heartbeats. Small echoes let the faulty side win
  the contest, and the eviction of one peer at a time was not contested.
- **Fix:** Contests use large echoes. A report of lost packets counts for 10 s, in which a server without the hosts' large echoes waits 5 s before it evicts a silent peer.
- **Failed attempt:** Only a server that had diagnosed its own network evicted nobody. At 4 of 6 seeds it had evicted a peer before that.
- **Test:** `Partition.ARackThatDropsLargePacketsLosesAContest`, `Partition.ARackThatDropsLargePacketsEvictsNoSilentServer`.
- **Cost, not measured:** A contest sends 10 KiB per second on each connection of a host.
- **Regression, fixed:** If the other rack's fault began within those 10 s, earlier echoes cleared it for 4 s, and it had a healthy successor evicted (a stall of 12.4 s).
  Lost probes of the successor now need later echoes. `Partition.ARackThatDropsLargePacketsRightAfterTheOtherIsEvicted` failed at 2 of 6 seeds before.

With all of these fixes, the script held 3 of 3 times on overloaded cores: 24 faults, with stalls of at most 6.8 s.
