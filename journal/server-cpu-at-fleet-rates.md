# A server's CPU time at a fleet's request rates

## Problem

At 7,000 requests/s from 400 hosts a server took about 76 us per unit, against 17 to 23 us when saturated. Saturating writes took more CPU time than in 0.2.1. The goal was half of the first, and no job above 0.2.1.

`one_server.py --jobs light` at 6324e461, with a device model, on a busy machine with Emerald Rapids cores:

| For each request | tmpfs | ext4, `O_DIRECT` |
| --- | --- | --- |
| CPU us | 68 | 89 |
| times the server's threads were scheduled | 0.87 | 0.71 |
| TCP segments, both ends | 2.86 | 2.84 |
| device flushes | | 0.62 |
| the kernel's share | 51% | 52% |
| of all: waking the receiver and other interrupts; sleeping; notifying the virtual drive | 17%; 12% | 11%; 6%; 10% |

No function of ours had over 1.4%. The bug fixes since 0.3.0 cost nothing that these runs show: 74.3 us (72.2-78.7) against 73.9 (63.3-75.0) without a model, and 46 against 50 us in the servers for a saturating write on four cores.

## Each change by itself

| Change | Gain | Cost |
| --- | --- | --- |
| Batches of events, below (removed) | 27 to 39% | latency, and half of the rate of an unreserved writer at depth 1 |
| Sockets move to threads at 97% of utilization instead of 80%, below | 16% for saturating writes | a higher median at 75,000 units/s |
| [Commit delay](commit-delay.md) | 10 to 13% on ext4, and half of the flushes | up to 0.5 ms for a write while many disks write |
| [Initialized file](file-initialization.md) | a third to a half of a write's latency in a new file | each block is written twice at first |
| [Fewer packets](fewer-packets.md) | 10% of the packets | a system call after each idle period |
| Prefetching a connection's state and cipher keys when its transfer is scheduled | 2 to 5%, in each of four pairs of servers that ran at the same time | |

### Batches of events

A fixed minimum interval between the loop's iterations, at 7,000 requests/s with the device model. Medians of four alternating runs:

| Interval, us | CPU us per unit | p50, us | Times scheduled per request |
| --- | --- | --- | --- |
| none | 75 (64-79) | 348 | 0.76 |
| 250 | 54 (52-67) | 605 | 0.50 |
| 500 | 47 (43-58) | 990 | 0.27 |
| 2,000 | 46 (38-48) | 2,684 | 0.14 |

A third of the CPU time costs three times the latency, and a storage machine has no other use for its idle cores. So commit dda15c5d gave a server [the loop's batches](event-batching.md), which need a shortage of CPU time.
`one_server.py --jobs light` on idle cores therefore did not show them. A server's tolerance was 1 ms, or an eighth of the latency that its strictest recent reserved flow can absorb.

An eighth of `local-fleet.toml` on four cores (50 hosts, 3 servers of 15,000 units/s), two alternating runs each, with batches in the agents:

| Batches in the servers | Servers' cores | Their CPU us per unit | Windows met, % |
| --- | --- | --- | --- |
| no | 1.39, 1.41 | 33, 33 | 100, 99.78 |
| yes, with the other changes above | 1.29, 1.29 | 30, 30 | 100, 99.93 |

**They were removed again.** A model-labelled test of the change ran an unreserved writer at depth 1 beside a reader, on busy cores. It got 610 to 687 writes/s, against 992 to 1,346 in a simultaneous pool without batches.
Only a reserved disk tells a server which latency it can absorb, and the latency of light disks ranks above the reservations. The gain did not justify a new field in every request: the whole fleet carried 210,000 units/s with them and 213,000 without,
and on separate machines a server's CPU time did not change. `server_batches_slow_unreserved_writer.py` shows the loss with that commit.

### The threads

`benchmarks/experiment.sh` 1 and 2 of 9121d3c8, on an idle machine with EPYC cores. Three alternating runs of 2 s and 1 s. The hypervisor took 5% of the CPU time of the first table.

| `compare.py`, 8 KiB writes | Requests/s | CPU us: all | Servers |
| --- | --- | --- | --- |
| 0.2.1 | 65,500 (60,100-69,800) | 106 (96-113) | 56 |
| sockets offloaded from 80% | 64,400 (60,000-75,000) | 119 (103-123) | 64 |
| **from 97% (kept)** | 70,100 (66,300-70,300) | 103 (102-106) | 54 |
| and no storage threads | 67,900 (61,900-69,800) | 102 (100-109) | 53 |
| no threads | 68,800 (63,600-71,000) | 98 (98-103) | 50 |

| `one_server.py`: units/s; CPU us; p50, ms | From 80% | From 97% |
| --- | --- | --- |
| 8 KiB reads | 130,800; 27.5; 6.2 | 130,800; 25.9; 6.1 |
| mix | 155,100; 20.8; 16.8 | 152,000; 19.3; 17.0 |
| mix at a storage machine's target rate | 75,000; 25.9; 1.2 | 75,000; 21.9; **1.8** |

The agents limit the first table's job, so the servers' threads only added wake-ups. A server that is the limit stays above 97% with its threads.
In the same series, `light` took 80 us from 80% and **106** from 97%, with 17 us on other threads. The likely cause is the capacity probe, whose period of 5 s equalled that of the alternation; it was not traced.

## Result

**The goal of half is missed.** 960c5fc4 against 0.3.0, with the device model, on four reserved cores of an overloaded machine, where the drive's kernel workers waited for a core. Medians of five and three alternating runs of 1 s.

| Job | Build | Requests/s | CPU us per unit | p50; p99, ms |
| --- | --- | --- | --- | --- |
| `light`, tmpfs | 0.3.0 | 7,000 | 84 (81-86) | 0.34; 3.7 |
| | new | 7,000 | 80 (78-85) | 0.34; 3.0 |
| `light`, new file on ext4 on a loop device | 0.3.0 | 7,000 | 61 (55-65) | 6.5; 58 |
| | new | 7,000 | 49 (39-58) | 4.8; 43 |
| only writes, there | 0.3.0 | 8,000 | 58 (58-59) | 15.8; 43 |
| | new | 8,000 | **60** (60-61) | 11.3; 32 |
| two writers at depth 1, there | 0.3.0 | 130 | 388 (370-409) | 14.2; 33 |
| | new | 327 | 255 (242-296) | 4.9; 23 |

On 34 separate machines, few of which were starved, two runs alternated with one of 0.3.0. They had other changes too. A server took 0.69 cores against 0.71, and the rest of its machine 1.65 against 1.76.
Its drive was 70% busy instead of 84%, and the median write took 12.5 and 13.9 ms instead of 16.7. `io_threads = 0` on half of the servers gained nothing on the starved ones.

## Tried without gain

Five servers ran at the same time on the same two cores, at 3,000 requests/s each. Medians of seven intervals, relative to the unchanged build, whose second instance had 0.98:

| Variant | CPU time |
| --- | --- |
| the heap on huge pages | 0.98; 0.96 in the servers for saturating writes |
| ThinLTO, without a PLT or position-independent code | 0.97 |
| both | 0.96 |

ThinLTO did gain in saturating jobs; see [link-time optimization](link-time-optimization.md).

## What remains

With batches, the profile is flat. In the four-core fleet: the index 19%, the store's file on tmpfs 20%, of which a third allocates pages, socket calls 15%, the cipher, checksums and copies 10%, and task switches 4%.
Each request still has its own receive and send, because a connection carries too few for a batch.

Without a device model, a capacity probe saturates the server for 20 ms in every 5 s, and for 180 ms or more if that sample disagrees. One such probe was about a fifth of a profile of `light`. It was not changed.
