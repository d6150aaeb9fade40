# Reserved space, and the used bytes of a disk

## Problem

A test VM that filled the pool gave a payment VM `ENOSPC` on its next write to a new sector, and QEMU paused it. Nothing said which disk
held the space, or which was refused. The guarantee had to hold without a manager, after the loss of a machine, and with uneven servers.
Only the options in bold were built.

## Who keeps the room

| Option | Verdict |
| --- | --- |
| Write zeros to the whole disk at its creation. | A trim gives the space back, and 1 TiB costs hours of surplus. |
| The manager lowers the other disks' quota. | The guarantee would end with the manager, and knows no single server. |
| One total of all reservations in the map. | A server cannot tell how much of it is already written. |
| **Each server counts the unwritten stripes of the reserved disks as data.** | The data limit, the balancer, the credit and the eviction rules then need no new case. Striping is arithmetic, so a server needs only each disk's size and placement. |

The reservations reach the servers as a log in etcd, like the revocations. A server cannot join without etcd, so it needs no copy in its
store. One value with all of them would be 2.4 MB at 120,000 disks, above etcd's limit. The manager's notice only saves the poll's second.

## Counting

My first version counted a whole group at a time, and confirmed a reservation after the next round. With 12,000 reserved disks in 60 groups that blocked the loop for
0.4 ms (computed from 2% of a core) even without data, and `disk create` took 2.0 s. A slice now has 512 lookups, and a changed reservation counts at once. It takes 3.5% of a core in that
extreme, and `disk create` 0.13 s (one run each, at a load average of 60 on 32 cores).

An exact count would hook every change of the index. The server instead recounts in rounds, from the store's bytes per group and layer.
A stale count is safe while the reserved disk writes, because the data then counts twice. It is not safe after a trim: the used bytes fall at once,
and another disk could take the room before the next round, again with each trim. The server therefore counts its highest usage of
the last two rounds.

## Admission

Each server must have room for its own groups, because a disk's group set may cover only some servers. A report is up to 750 ms old. Two
things can happen meanwhile:

| Race | Answer |
| --- | --- |
| Another reservation was admitted. | Reports name the last entry that they include, and the manager adds the later ones. A reply waits for the reports, so a script sees no false refusal. |
| A disk fills the pool. | The server reports its free space less its last second of new data. At first it used the growth of its needed bytes, which refused everything for a second after a restart. A confirmation in two phases would be exact, but needs an undo for a resize and a cleanup after a crash. |

A host that has not learned of a release would still write past the limit. A change is refused while the host is disconnected.

## What outranks a reservation

A rebuild takes reserved room if it must, because the second copy comes first. With room for a rebuild, the loss of one machine never needs that.

The seeds with a full pool have a disk with reserved space. It may never get `ENOSPC`, and writes all of its sectors at the end. What may be asked of that last
write took three attempts, with every run forced to a full pool:

| Requirement after the faults have healed | Failed | Cause, in the runs that I read |
| --- | --- | --- |
| within 10 s | 8 of about 60 | Several failures had filled a server with substitute copies. It keeps those for 10 s after its return, in case their source was corrupt. |
| within 20 s | 15 of 600 | Without the rebuild reserve, partial copies had filled every server, as they do for overwrites. With it, a server had become the home of too many groups, and the only receiver kept a leftover copy for 30 s. |
| with the rebuild reserve, within 50 s | 6 of about 1,200 | A receiver that was still copying had reported the larger of its missing data and its reserved space, not their sum, and got too many groups. That is fixed. The rest had groups of over a third of a server, which fit nowhere while leftover copies lasted. |
| **with the rebuild reserve and four groups on each server, within 20 s** | 0 of 2,000 | |

In those 2,000 seeds, the other disks' requests waited for over 10 s in five. Three of them ended just after the 10 s of a leftover copy, which could never meet P3. The members now retry
their repairs when a server returns, and the copy lasts 8 s: they have 7 s instead of 4. That left one such seed, with five groups on five servers that were all full of
partial copies. Another read a lost sector, through a fault in merges that has nothing to do with space.

The retention protects data, so the rest of it stays. Runs with one fault require P3 throughout. One of them failed with 2 groups on 4 servers, where no substitute can hold
a group, so they need four groups on each server too.

## Used bytes

| Option | Cost at 192 servers and 12,000 disks (computed) |
| --- | --- |
| Every server reports every disk with its 750 ms report. | 3 million entries per second |
| Servers report changes, and the manager keeps a matrix. | 2.3 million cells, and 23 million at 120,000 disks |
| **The manager asks one copy of each group, one server at a time, and keeps only the sums.** | at most 100,000 entries per second, and a round of 25 s |

Halving the sum of both copies would be wrong in every rebuild. A round of 25 s would make `disk show` useless after a trim, so that asks all servers for one disk.

## Refusals

The event takes the host's outbox, like a miss, so it survives a manager outage. A disk gets one per 10 quiet minutes. With one per minute, 100 refused disks would
displace every missed reservation from the log in under two hours. The flow reason stays while the flow is idle, because a paused VM is idle.

## Left open

- Overwrites of 512 B add metadata without any `ENOSPC`. A disk that rewrites most of a full pool that way can take a server past its capacity, and writes to
  reserved space then wait like all others. Holding back only the other disks would stall them after a double failure, while the store still has room.
- A server that gives a partly copied group back does not ask whether its holder has room for the reserved space. The holder moves it on later.
- After several failures, a pool whose servers are all full of partial copies can wait until data is trimmed or deleted. Writes to reserved space add to that, because nothing refuses them.
- A full pool could not evict a slow server, because that rule and the data limit had the same 95%. One single-fault seed stalled for 11.2 s that way. The rule now has 97.5%,
  which the writes in flight can still exceed in the seeds' stores of 16 MiB.
