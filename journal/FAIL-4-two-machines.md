# FAIL-4: stuck devices or an MTU mismatch of one machine of two

Found by an independent test of replication (model-labelled).

- **Symptom:** Nobody was evicted, or a server of the healthy machine.
- **Cause:** No device was judged while half of the votes had a problem. Probes between two machines fail in both directions, so all servers blamed themselves.
- **Fix:** Any share of the devices is judged by a healthy server if every group has a copy elsewhere. From half of the votes on, a stall must last 3 s more:
  without that, a sync of 2 s on a busy shared disk evicted one of two servers. A server that can probe only one other machine is cleared if most
  hosts return a large echo. One whose probes fail and that is not cleared evicts no peer for such a problem.
- **Test:** `Partition.AMachineOfTwo*`, `EvictionChoice.StuckDevicesWithHalfOfTheVotes*`.
- **Cost:** None known. Hosts of release 0.2.0 return no echo, and hosts that are split evenly between the two machines clear neither; nobody is then evicted for an MTU mismatch.
