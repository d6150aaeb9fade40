# Live migration

## Problem

The destination QEMU opens the disk while the source still writes. NBD carries no signal of the
switch, and P2 allows one writer at a time.

## Options

| Option | Stall at the switch (simulator) |
| --- | --- |
| fence the source without its cooperation, as for a failed host | 2.2 s for the read leases; 5.0 s at a limit of 500 |
| the source releases the disk and reports its limiter's lead | 6 to 10 ms, at limits from 500 to 20,000 or none |

Two more were rejected without a measurement. An explicit command at the switch needs a hook in the
migration tool and adds its own delay to the downtime. Reads without ownership on the destination need
a second kind of session in the replication protocol.

## Design

Any request on the standby host asks the manager for the disk. The owner completes what it has
started, closes its session and keeps its NBD connections. The move is an ordinary attachment under a
new attach epoch, so the servers needed no change.

The first request does not prove that the switch has happened, because a destination may read
earlier, for example to probe the format. Ownership therefore moves back as easily, and correctness
does not depend on guessing the moment. The right to write moves
one way only ([MOVE-1](MOVE-1-source-overwrites.md)).

- An owner that must stand by holds its throttled requests instead of draining them, since a deep
  queue under a low limit would outlast the manager's timeout. It completes one, so that both hosts
  make progress.
- A request that is fenced during a handover is held and retried, not failed.

The cost is that a move needs a manager. Without one, the destination's requests wait.
