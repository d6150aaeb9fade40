# FAIL-15: one machine of two that could not open connections evicted the other

Found by a sweep of simulator seeds (model-labelled), at seed 3001675 of 605b9f5. It was not shown on processes.

- **Symptom:** The faulty server evicted the healthy ones in turn, every 2 s. A directed test with four servers stalled for 39 to 42 s of a fault of 45 s.
- **Cause:** A server evicted itself only if it reached less than half of the votes, and one machine of two has exactly half. 88abd4d has the same rule.
- **Fix:** In a tie, the suspect's heartbeats decide. While they arrive and do not name the observer as a suspect, the observer does not evict their sender.
  After 1.1 s of that, it evicts itself. A peer that receives nothing names the observer within that time, so its heartbeats do not evict a healthy server.
  The rule does not apply while a peer reports lost large packets: without that exception, a healthy server evicted itself in a run of [FAIL-12](FAIL-12-mtu-of-a-large-rack.md).
- **Test:** `Partition.AMachineOfTwoThatCannotOpenConnectionsEvictsOnlyItself`, and the counterexample `Partition.AMachineOfTwoThatReceivesNothingIsEvicted`.
- **Cost, not measured:** In a tie, a peer that still sends heartbeats is evicted up to 1.1 s later.
