# One seed, two runs

## Problem

`flowdisk-sim-qos slow-server/cpu/s40` gave different logs in two processes. A rate test near its bound could therefore flip without any change. The first difference in the log was the time of a map at 15.5 s,
which pointed at the committer. That was a wrong lead: nothing else is logged in a steady storm.

## Cause

A dump of every event's time, owner and sequence number differed first at 8.3 s, after 2,172,000 equal events. In one process the manager committed a capacity record to etcd, and in the other it did not.

`measure_reserved_mix` summed doubles in the order of a hash table, which Abseil seeds from addresses. The last bits of the sum went into the record, and the planner stores a record only if it has changed.
The extra commit drew a latency from the shared random generator, which shifted every later one.

| Option | Verdict |
| --- | --- |
| An ordered table of flows | Every report looks up each of its flows, so that table is the manager's hot path. |
| Sums in fixed point | They would change the estimates that the tests assert. |
| **Sort the reserved flows for this sum** | It runs once a second. |

The existing test repeated seeds within one process, and their pools have at most three disks. `Determinism.*` executes the test program again, and compares the trace hashes and etcd's contents. Its storm of 40 reserved
disks differed from the second second on without the change.
