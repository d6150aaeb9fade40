# Bounding the wait of unreserved requests

P3 allows a stall of 10 s for any disk. Unreserved disks had waited 99 s on 425 machines and 16.5 s in the audit.
Three rounds of tuning the floor and a per-server maximum wait had each moved the failure
([overload](qos-overload-and-skew.md)). This entry replaces those rules.

## Why tuning could not work

The first step was to reproduce every case in the simulator (`qos_stall_test.cc`). All four failed at once.

- P3 is about a disk's oldest request. Servers see fragments, and cannot tell which belong to that request.
  "One fragment per flow and server in 750 ms" therefore promised each disk 170 units/s on 16 servers, although
  26 would do. With 500 greedy disks the rule was always in force, and became a second, unweighted round robin.
- The floor grew with the time since a flow's last turn, so it settled at one turn per 1.6 s. A queue of 16 requests
  behind one slow device then needs 25 s.
- Wrong guess, published earlier: shallow reserved queues build no deadline lag, so the floor could not pass 7%. The
  new rule keeps that condition, and cures the same overload.

The work that P3 needs is small. On 425 machines, the oldest requests of 400 backups were about 12,000 units together,
under two seconds of the surplus.

## Options

| Option | Why not |
| --- | --- |
| Send each request's age with its fragments, and serve old ones first | Every request of a deep queue is old, so depth would buy service. Not built. |
| Shrink the window until queues at the servers are short | A fragment still waits for a round of all flows, and the other servers would idle. Not built. |
| Refuse a pool with too many disks for its surplus | Most disks are idle, so no count is right. Not built. |
| **The host names its oldest request after 3 s** (9143c08) | Kept. It sends nothing until a disk is in trouble. |

The report names a disk and a group, and not a request. That covers a fragment that was sent again, and the writes for
which an answered read is held, without any state in the replicator.

Overdue jobs are served in the order of their reports. Fair queuing among them would turn back into the plain fair share
once all disks are overdue. A disk has one overdue request, of which 1 MiB needs no credit at a time. The fair queue
keeps a fifth, so that many 32 MiB requests cannot starve small ones.

## Results

Simulator, live manager, three seeds. No reservation window that had been met was lost in the first two rows.

| Case | Measure | Before | 9143c08 |
| --- | --- | --- | --- |
| 60 backups and 200 nearly idle disks, 83% reserved, a rebuild | longest stall | 29.1 to 32.6 s | 7.6 to 7.8 s |
| a 32 MiB write, and 4 MiB writes at weight 1 | longest stall | over 25 s, the whole run | 7.0 s |
| every device at 20% | longest latency of a shallow queue | 14.9 to 18.5 s | 3.3 to 3.4 s |
| one device at 25% during a rebuild | the same | 23.6 to 29.8 s | 4.0 to 4.6 s |

The costs:

- The rebuild in the first case took 57 s instead of 24 s. It gets a fifth of the surplus while requests are overdue.
- In the two overloads, the lowest window fell from 0.57 to 0.54 and from 0.70 to 0.56 of the reservation. The earlier
  figures were had by breaking P3.

## The maximum wait did harm

With overdue requests in place, each further change by itself, in the first case before the crash; two seeds:

| Fair queue | Nearly idle disks' median latency | p90 |
| --- | --- | --- |
| maximum wait of 750 ms | 1.36, 1.74 s | 3.18, 3.22 s |
| without it | 0.23, 0.29 s | 1.42, 2.00 s |
| and a minimum credit of 16 units (kept, 9042287) | 0.14, 0.16 s | 1.01, 1.12 s |
| or of 32 units | 0.13, 0.14 s | 0.98, 0.96 s |

The greedy disks' median rate stayed at 34 to 37 units/s, and utilization at 99.3% or more. An earlier trial of a minimum
credit had found nothing, because it looked at greedy disks only.

## Reserved disks filled the slowest server

The audit then passed, but one request took 9.7 s. A saturating reserved disk is refunded what idle servers give it, so
it spent its whole reservation at the one slow server, and got 2.2 times its reservation. The other disks queued at that
server's floor, which kept the remaining servers idle.

Counting that surplus against the reservation would let a clock run ahead, and starve the disk at the onset of a storm.
Instead, the host flags the early fragments of a disk that got over 1.25 times its reservation in the last 250 ms. Disks
that are behind have earlier deadlines, so only the flagged disks pay for the larger floor.

| Simulator, the audit's load, one device at 50% and a rebuild; three seeds | Without | With |
| --- | --- | --- |
| longest latency of a shallow queue | 5.3, 5.3, 6.3 s | 2.3, 2.5, 3.0 s |
| the largest reserved disk's multiple of its reservation | 2.2 | 1.6 to 1.7 |
