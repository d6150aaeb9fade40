# Reserved space

## Problem

A test VM that filled the pool gave a payment VM `ENOSPC` on its next write to a new sector, and QEMU paused it. So did a write-zeroes with `NO_HOLE` (VM-11),
and a snapshot (SNAP-3). The guarantee had to hold without a manager, after the loss of a machine, and with uneven servers.
Commit b3f019b had a first version. This entry says what was kept of it, and what was replaced. Options in bold are those of today.

## Who keeps the room

| Option | Verdict |
| --- | --- |
| Write zeros to the whole disk at its creation. | A trim gives the space back, and 1 TiB costs hours of surplus. |
| The manager lowers the other disks' quota. | The guarantee would end with the manager, and knows no single server. |
| One total of all reservations in the map. | A server cannot tell how much of it is already written. |
| **Each server counts the unwritten stripes of the reserved disks as data.** | The data limit, the balancer, the credit and the purges then need no new case. Striping is arithmetic, so a server needs only each disk's size and placement. |

The reservations reach the servers as a log in etcd. One value with all of them would be 2.4 MB at 120,000 disks, above etcd's limit. They cannot ride in the revocations,
because a server skips those that it has saved. A table with a key per disk would need no entry for an ended reservation, but every server would read all of it after each change.

## Counting

| Option | Verdict |
| --- | --- |
| Recount all disks in rounds (b3f019b) | 3.5% of a core with 12,000 reserved disks. A stale count is unsafe after a trim, so the server also had to count its highest usage of the last two rounds. |
| **Recount the (group, disk) pairs that have changed** | The store already reports each change, for the catch-up journal. One lookup per write to a reserved disk, no timer, and exact at every reply. |

A copy in progress would count a reserved disk's missing data twice, as missing and as unwritten. b3f019b used their maximum in one place and their sum in another.
The server now takes the reserved disks' share of its stored data off the missing bytes. That is an estimate, which striping makes even.

b3f019b reserved 2% more for metadata, and overwrites of 512 B could exceed that. Format 2 now [charges the index with each sector](index-space-at-allocation.md), so a reservation is exactly the disk's size.

## Admission

| Option | Verdict |
| --- | --- |
| The manager computes each server's need from reports (b3f019b) | Reports are up to 750 ms old. It had to add the reservations that they lacked, keep back a second of the pool's growth, and wait for the next reports. It also needed a count of every disk's data, and assumed that to be spread evenly. |
| Store the reservation, and undo it if a server objects | Needs an undo for a resize and a snapshot, and a cleanup after a crash. |
| **Each server decides, and holds the room until the reservation is stored** | Exact, also for a partly written disk. A hold is only in memory and expires, so nothing is undone. It costs a round trip and an etcd read on every server, and a silent server fails the command until it is evicted. |

The catalog's writer takes the hold between the plan and the commit, so creation, clones, growth and recovery share one path. Other changes wait meanwhile, for 2 s at most per 256 disks.

A snapshot freezes the disk before its record is committed, and the host then writes new data without a check. So the hold precedes the freeze. A refusal uses up no layer.
A rollback needs no room: its successor takes over that of the retired disk.

## What outranks a reservation

A rebuild takes reserved room if it must, because the second copy comes first. With room for a rebuild, the loss of one machine never needs that.

The seeds of b3f019b showed what may be asked of a write of the whole disk after random faults in a full pool:

| Requirement after the faults have healed | Failed | Cause |
| --- | --- | --- |
| within 10 s | 8 of about 60 | Several failures had filled a server with substitute copies. It keeps those for 10 s after its return, in case their source was corrupt. |
| within 20 s | 15 of 600 | Without the rebuild reserve, partial copies had filled every server, as they do for overwrites. |
| with the rebuild reserve, within 50 s | 6 of about 1,200 | Groups of over a third of a server fit nowhere while leftover copies lasted. |
| **with the rebuild reserve and four groups on each server, within 20 s** | 0 of 2,000 | |

Today's seeds ask the same. In all of them, the disk may never get `ENOSPC`. 1,605 seeds from 1,090,000,000 and 400 from 1,590,000,000 passed; those with small index nodes do not start full.
In an earlier build, 1 of 300 had requests pending 10.2 s after healing. A server had restarted at 112% of its capacity, and probably waited out the 10 s for which it keeps leftover copies.
b3f019b shortened that to 8 s, together with earlier retries of repairs. That is not ported.

## Left open

- Thin disks still have SNAP-3 and VM-11. Covering them would make every disk thick.
- One reservation of 99% of a pool of 192 drives made servers move groups for nothing. Probably each saw it before its peers' reports did, which are older in a large pool.
- An ended reservation stays in etcd as an entry of about 60 bytes, which each server reads at its start.
- A server that is down is not asked. If it returns with less room than its partners, it refuses other disks' data and moves groups away.
- Until a store is converted to format 2, the extents of a reserved disk take 168 bytes each beyond its reservation.
- b3f019b also listed every disk's used bytes, and raised an event for a refused disk. Those are not ported.
