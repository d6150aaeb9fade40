# FAIL-15: one machine of two that could not open connections evicted the other

Found by a sweep of simulator seeds (model-labelled), at seed 3001675 of 605b9f5.

- **Symptom:** The faulty server evicted the healthy ones in turn, every 2 s. A directed test with four servers stalled for 39 to 42 s of a fault of 45 s.
  On processes, a firewall caused the same evictions, but stalls of only 2.2 s.
- **Cause:** A server evicted itself only if it reached less than half of the votes, and one machine of two has exactly half. 88abd4d has the same rule.
- **Fix:** In a tie, an observer waits 4 s if the suspect's heartbeats still arrive and most hosts report a route to it. The suspect evicts the observer
  after 3.5 s without a heartbeat. No server evicts itself by this rule, so an outdated report of a host costs only the wait.
- **Test:** `Partition.AMachineOfTwoThatCannotOpenConnectionsEvictsOnlyItself`, `Seeds.PassWithAServerThatCannotConnect`, `closed_ports_evict_healthy_machine.py --outgoing`.
- **Cost:** Up to 4 s while hosts have not noticed closed ports. The two scripts of FAIL-17 stalled for 1.8 s. Hosts of 88abd4d report no routes, so the rule needs upgraded agents.
- **Failed attempt:** In a tie, an observer evicted itself once the suspect's heartbeats had not accused it for 1.1 s. That test passed.
  The rule needed an exception for lost large packets ([FAIL-12](FAIL-12-mtu-of-a-large-rack.md)), and then caused the bug below.

## FAIL-17: the healthy machine evicted itself

Found by an independent test of that attempt (model-labelled).

- **Symptom:** A firewall closed the server ports of one of two machines, and all I/O stalled for the whole fault. 88abd4d stalled for 2.1 s.
- **Cause:** A server that cannot open connections and one whose peer accepts none see the same heartbeats.
- **Fix:** The rule is removed, because closed ports are the more ordinary fault.
- **Test:** `closed_ports_evict_healthy_machine.py`, with machines and with racks.
