# A selfish tenant and one failure

## Problem

The new rate control and the eviction of slow servers were tested with the tenants that their designs had in mind. This check uses
other tenants, and judges only the clients' records, in the order of the goals.

## Method

`tests/simulation/selfish_tenant_test.cc` has six servers of 4,000 units/s. Eight paced disks of depth 16 reserve half of them, beside 24 light disks
and six backups. A tenant starts with the backups, a failure follows after 3 s, and the run ends 22 s later. It passes if P1 to P3 hold, no other server
leaves, every group has two copies again, the eight disks meet every window outside the exemption, every disk with a miss has an event, and
unreserved disks get half of the floor. The light disks' p99 is printed. Each combination ran once.

| Tenant | Load |
| --- | --- |
| `OneSector` | two reserved disks write one sector at depth 256 |
| `ManyLightDisks` | 150 unreserved disks write 2 x 128 KiB every 1.3 s, in step |
| `HugeWrites` | two reserved disks write 16 MiB |
| `Straddler` | two reserved disks write 1 KiB across stripe boundaries, at four device units each |
| `SynchronizedBursts` | eight reserved disks send a second's reservation at once |
| `WritesAndTrims` | two reserved disks write, trim and zero 256 KiB |
| `HotStripes` | eight unreserved disks write one stripe each at depth 128 |
| `HighestWeight` | three unreserved disks of weight 10,000 |
| `ManyShallowReservations` | 24 reserved disks of depth 1 that pause for 70 ms in every 200 |

The failures are none, a crash with and without a manager, a device at 70, 45, 30 or 15%, a slow link, a CPU at 1%, and two redirected hosts.

## Results

At commit 3b69e5d, 94 of the 100 combinations passed, those without a tenant included. None lost data or a healthy server. Apart from `ManyLightDisks` and the failed
ones, the longest stall was 7.2 s, the longest rebuild 8 s, and the light disks' p99 at most 8 ms, against 1.5 ms on the idle pool. After a crash, the earlier controllers
gave the light disks 17 to 148 ms.

| Open finding | Combinations | Evidence |
| --- | --- | --- |
| A reserved tenant keeps a much too slow server in the pool (P5). | a CPU at 1% with `HugeWrites`, `OneSector`, `Straddler` or `WritesAndTrims` | The eight disks get **37 to 54%**, with events, and the light disks' p99 is 200 to 300 ms. Beside any other tenant the server is evicted. Rerun at 4c2a8b3, and the first at 972932a. |
| A device whose reserved writes just fit stalls many unreserved writers (P3). | a device at 30% with `ManyLightDisks` | A stall of **15 s** at 972932a, and an eviction only after 19 s. |
| The checker owes a disk its reservation in reads and writes alone. | a device at 45% with `WritesAndTrims` | The tenant has windows at 94% without an event. Presumably its trims make up the rest, which the agent counts as units. |

| Fixed finding | Before | After |
| --- | --- | --- |
| Reads of unwritten sectors raised the peers' proved rates, while one hot stripe filled two links. | a healthy server was evicted | 2d80fd3 counts the data that a server sends |
| `ManyLightDisks` asks for five times an equal share of the floor, and used up the light rate. | light p99 of 204 to 7,474 ms | 6.5 to 12 ms with 6bdb5be, which is still above twice the idle pool's plus 1 ms |
| With `OneSector` and a device at 45%, the earlier controllers let every disk miss. | the others' worst window had 88% | the tenant misses alone |

## QOS-30: the combinations that fail in 0.2.1

At 110ea3e, 94 of the 100 passed again, and none lost data or stalled for 10 s. No fix was tried. The suite runs the first row as an expected failure.

| Tenant; failure | Missed windows | Lowest window | Other |
| --- | --- | --- | --- |
| `HugeWrites`; a CPU at 1% | 560 | 45% | no eviction |
| `WritesAndTrims`; a CPU at 1% | 560 | 42% | no eviction |
| `ManyLightDisks`; a device at 30% | 310 | 86% | the rebuild had not ended |
| `WritesAndTrims`; a device at 45% | 20 | 88% | two disks with a miss and no event |
| `SynchronizedBursts`; a CPU at 1% | 4 | 96% | |
| `WritesAndTrims`; a crash without a manager | 0 | | the tenant's own 99.8% had no event |

## On processes

`flowdisk-load run` had the same groups on six servers of 2,000 units/s, at a load average of 85 to 115 on 32 cores, so its latencies are upper bounds.
These six ran shortly before the controllers' final form, and the first three again at 4c2a8b3, with the same verdicts. All precede 6bdb5be.
In each run P1 to P3 held, every window outside the exemption was met, and every run of missed windows had an event.

| Tenant; failure | Longest stall, s | Light p99 in the storm; idle, ms | Degraded, s |
| --- | --- | --- | --- |
| 100 writers of 128 KiB; a server freezes | 7.3 | **387**; 9 | 9.8 |
| one block at depth 256; a crash | 4.6 | 12; 6 | 8.1 |
| writes of 8 MiB; a device at 20% | 3.8 | 15; 16 | 14.4 |
| weight 10,000; a crash without a manager | 6.1 | 13; 11 | not sampled |
| bursts of 100 ms; two hosts redirected | 1.6 | 12; 7 | 0 |
| 24 shallow reservations; a device at 70% | 1.7 | 13; 8 | 0 |

Before the new controllers, the second, third and sixth had a light p99 of 178, 4,881 and 174 ms.
