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

## Rate control

These ran on the new controllers shortly before their final form. All tenants ran with no failure, a crash and a device at 45%. Three also ran with a device at 30%, a slow
link, redirection, and a crash without a manager. In all 42 runs the eight disks met every window, and no healthy server left.

| Measure | Before the new controllers, after a crash | After |
| --- | --- | --- |
| light disks' p99, 1.5 ms on the idle pool | 17 to 148 ms | 3.0 to 3.7 ms; up to 7.4 ms beside a slow device |
| the same beside `ManyLightDisks` | 318 ms | **129 to 727 ms** |
| others' worst window, `OneSector` and a device at 45% | 88% | 100%; the tenant misses alone |

| Finding | Evidence |
| --- | --- |
| Disks that are not light use up the light rate. | A disk counts as light up to 100 units/s, whatever the number of disks. `ManyLightDisks` asks for five times an equal share of the floor. |
| A device whose reserved writes just fit stalls many unreserved writers. | `ManyLightDisks` with a device at 30%: a stall of **18.4 s**, and an eviction only after 22 s. The other devices were mostly idle. |
| The surplus fell below its floor in `noisy-fleet/marginal`. | The backups got 713 units/s of a pool that delivers 136,000. |
| The checker owes a disk its reservation in reads and writes alone. | `WritesAndTrims` with a device at 45% had windows at 97% without an event. The agent counts trims as units, so this test fails there. |

## Eviction

| Finding | Evidence |
| --- | --- |
| A tenant had a healthy server evicted. | Reads of unwritten sectors raised the peers' proved rates, while one hot stripe filled two links. Fixed in 2d80fd3, which counts the data that a server sends. |
| A tenant kept a much too slow server in the pool. | With `OneSector`, a server with 1% of a core stayed, and the other disks got 34%. Alone, it was evicted. This ran before 2d80fd3 and the new controllers. |

Sixteen other combinations of no tenant, `OneSector` or `HotStripes` with a slow device, link or CPU passed on those earlier controllers.

## On processes

`flowdisk-load run` had the same groups on six servers of 2,000 units/s, at a load average of 85 to 115 on 32 cores, so its latencies are upper bounds.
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
