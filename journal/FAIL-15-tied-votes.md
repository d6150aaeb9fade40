# FAIL-15: one machine of two that could not open connections evicted the other

Found by a sweep of simulator seeds (model-labelled), at seed 3001675 of 605b9f5. It was not shown on processes. Open: its fix caused FAIL-17, and was undone.

- **Symptom:** The faulty server evicted the healthy ones in turn, every 2 s. A directed test with four servers stalled for 39 to 42 s of a fault of 45 s.
- **Cause:** A server evicted itself only if it reached less than half of the votes, and one machine of two has exactly half. 88abd4d has the same rule.
- **Test:** `Partition.AMachineOfTwoThatCannotOpenConnectionsEvictsOnlyItself`, an expected failure.
- **Failed attempt:** In a tie, an observer evicted itself once the suspect's heartbeats had not accused it for 1.1 s. That test passed.
  The rule needed an exception for lost large packets ([FAIL-12](FAIL-12-mtu-of-a-large-rack.md)), and then caused the bug below.
- **Not tried:** the same rule, but only if the suspect also reports that most hosts reach it.

## FAIL-17: the healthy machine evicted itself

Found by an independent test of that attempt (model-labelled).

- **Symptom:** A firewall closed the server ports of one of two machines, and all I/O stalled for the whole fault. 88abd4d stalled for 2.1 s.
- **Cause:** A server that cannot open connections and one whose peer accepts none see the same heartbeats.
- **Fix:** The rule is removed, because closed ports are the more ordinary fault.
- **Test:** `closed_ports_evict_healthy_machine.py`, with machines and with racks.
- **Cost:** FAIL-15 is open again, as at 88abd4d.
