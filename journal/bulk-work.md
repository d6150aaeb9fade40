# Work for many disks at once

## Problem

The agent applied a manager's update in one callback. A bulk attachment of 4,000 disks therefore stopped a disk on the same
host that reserved 1,000 and asked for 990, at depth 16. A restart, a bulk detachment and a new leader's complete update
have the same shape.

## Steps

Each row adds to the one above. The runs shared a 32-core virtual machine at a load average of 30 to 60, so the times
are indications. The tests (`BulkWork.*`) count tasks and saves instead.

| Step | Longest stall, ms | Lowest window, units/s | The attachment takes, s |
| --- | --- | --- | --- |
| before | 880; 120 for a new leader | 756 | 1.5 |
| eight tasks, then a pause of 2 ms; the state is serialized without a copy | 45 | **638** | 7.0 |
| at least 100 ns per byte between two saves of the state | 49, 55 | 982, 986 | 3.7, 4.7 |
| the descriptor table is grown before the first socket | 75, 48, 30 | 978, 977, 982 | 7.1, 4.9 |

Pacing alone made the windows worse. Each batch asked for a save, the state file was on tmpfs, and so the loop serialized
600 KB again and again, for 30% of its time. The interval brings that to 10%. A host with 30 disks waits 0.5 ms, which its
`fsync` hides.

The last step shows no gain in these runs, whose load average had doubled. Measured by itself, each doubling of the descriptor
table from 256 to 16,384 entries blocked a process with threads for 24 to 36 ms.

## Choices

- **A count, not a time budget.** Simulated work takes no time, so only a count can be tested there.
- **The first tasks run inside the call.** A host with a few changes behaves exactly as before.
- **Sessions open through the same queue, ahead of other tasks.** One slow save releases all of them together. At a restart,
  the disks that had clients start first, and must not then wait behind 4,000 idle ones.
- **Restored disks exist at once and start later.** A save during the start would otherwise forget the rest.
- **A complete update cancels the queued rest of earlier ones.** That is the same as losing them with a connection.

## What remains

An update's parsing, one serialization of the state, a demand report and a grant still visit every disk, in a few
milliseconds each at 4,000 disks. An urgent change, such as the move of a live migration, waits behind a bulk one.
