# QOS-34: hot blocks waited for one commit after another

## Problem

[At full size](where-the-time-goes.md), a few paced Zipf disks stayed near 70% beside servers that took 64 to 133 ms per write and never left. The machines' disks were not traced; the simulator shows that this can be the cause.

In `LateServer.*`, one disk asks for 1,960 requests/s of 8 KiB at a depth of 128, 30% of them writes, on 8 MiB with a Zipf exponent of 0.6. The pool has 12 idle servers and a round trip of 6 ms.
One server of the hottest stripe gets a latency for each device write. Each cell is one run, from 10 s after the slowdown.

| Latency of a device write | Aligned to 8 KiB | Aligned to 512 B |
| --- | --- | --- |
| 5 ms | 100% | 100% |
| 35 ms | 99.9% | **27.5%**; the server stays, and the first event says `queue_depth` |
| 65 ms | **70.6%**; the server stays, and is named | 100%; it leaves |
| 100 ms | 100%; it leaves | 100%; it leaves |

With uniform offsets, 35 ms cost nothing. The hottest sector gets about 26 writes/s (computed). [Runs](ordered-replies.md) needed equal ranges and ended at a read, so nearly each of those waited for the previous commit.
The chain then filled the disk's 128 slots, and the other blocks waited in the client.

A wrong guess: the first runs raised the latency of `fdatasync`, which changed nothing.

## Options

| Option | Verdict |
| --- | --- |
| A leave for latency, below the present 100 ms | Not built. A quarter of the machines were slow at full size, and only a tenth may leave. A hotter block would need a lower threshold again. |
| Reorder the waiting requests into a phase of reads and a phase of writes | Not built. Unequal ranges would still take a commit each, and it gives up the arrival order. |
| Reads wait for nothing, return what the server has, and only their replies wait | Not built. It is linearizable and the simplest, but a read could always miss an earlier write in flight, contrary to the documented order. |
| Answer a covered read from the write's buffer alone | Rejected. Another host may have replaced a write whose acknowledgement is late, and only a server's answer proves the ownership. |
| **Runs of any overlapping small requests, with forwarded data** | Chosen. A write waits only for the server's answer to an earlier read, and nothing waits for a commit but the replies. |

## What each step gains

The case with 35 ms and an alignment of 512 B:

| Step | Share of the demand |
| --- | --- |
| before | 27.5% |
| partial overlaps and reads join a run | 68.7% |
| a read that overlaps a write in flight prefers the copy with the faster writes | **100%**, with a p99 of 107 ms; uniform offsets have 104 ms |

The second step was not planned. A server answers a read only when its data is durable, so a read that followed a write to the slow server took a commit, and the next write waited for it.
With both steps these cases get 100% too, and no server leaves: 55 ms; 65 ms aligned; an exponent of 0.9 at 35 ms, with either alignment. A leave for latency was therefore not built.

## What safety needed

| Case | Handling |
| --- | --- |
| A repeated write overlaps later ones in part. | Each sector gets the data of the latest write that may have started. An intervening read without data, or a large request, proves that none behind it has. |
| That later write then gets `ENOSPC`. | A part of it has taken effect, as for any failed write of two fragments. The earlier entry rejected partial overlaps for this reason, too strictly. |
| The write whose data a read has taken fails. | The read runs again, behind the later writes. |
| The earlier write has its result, and only its reply waits. | The read takes those sectors from the server, because another host may have written since. |
| The connection is no longer the writer. | Its reads join no run, for the same reason. |
| The agent ends after a write has passed a read. | The read is recorded as overtaken before that write starts, and is repeated last. |
| A migration carries only the ring, which lacks that record. | The destination admits a read between two overlapping writes after the second. Moving it in the ring would not be safe against a crash. |

**The price:** in the cases of a failed write, a restart and a migration, such a read returns a later write that was in flight with it. It is answered after that write, so each sector stays linearizable, but the documented arrival order has this new exception.
Keeping the order there would need a stored copy of every such read, which no migration carries.

## The cause in events

The analyzer required a third of the latency of all fragments, which one slow server of twelve never had. A disk whose requests mostly wait for overlapping ones cannot answer any delay with more requests, so that threshold does not apply to it.
It now gets `slow_server`, or the new `overlapping_requests` if no server stands out.

## Checks

The simulator passed 5,000 seeds from 43,001,000 with a temporary workload of hot, unaligned ranges (Zipf 1.1, batches of 4 to 10), and 2,000 unchanged ones from 43,100,000. Those use NBD.
`WriteRun.*` has directed cases for both front ends; its random case passed 40 temporary seeds on each.

## Limits

Requests above 64 KiB, and writes in different virtqueues, still run in turn. A read of a hot block still delays the next write by its own latency, which is a commit if both copies are slow.
