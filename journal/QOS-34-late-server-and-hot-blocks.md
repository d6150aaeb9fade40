# QOS-34: hot blocks wait for one commit after another

## Problem

[At full size](where-the-time-goes.md), a few paced Zipf disks stayed near 70% beside servers that took 64 to 133 ms per write and never left. The machines' disks were not traced; the simulator shows that this can be the cause.

In `LateServer.*`, one disk asks for 1,960 requests/s of 8 KiB at a depth of 128, 30% of them writes, on 8 MiB with a Zipf exponent of 0.6. The pool has 12 idle servers and a round trip of 6 ms.
One server of the hottest stripe gets a latency for each device write. Each cell is one run, from 10 s after the slowdown, before any change.

| Latency of a device write | Aligned to 8 KiB | Aligned to 512 B |
| --- | --- | --- |
| 5 ms | 100% | 100% |
| 35 ms | 99.9% | **27.5%**; the server stays, and the first event says `queue_depth` |
| 65 ms | **70.6%**; the server stays, and is named | 100%; it leaves |
| 100 ms | 100%; it leaves | 100%; it leaves |

With uniform offsets, 35 ms cost nothing. The hottest sector gets about 26 writes/s (computed). [Runs](ordered-replies.md) needed equal ranges and end at a read, so nearly each of those waited for the previous commit.
The chain then fills the disk's 128 slots, and the other blocks wait in the client.

A wrong guess: the first runs raised the latency of `fdatasync`, which changed nothing.

## What each step gains

| Step, with those above it | 35 ms, aligned to 512 B | 65 ms, aligned to 8 KiB | Kept |
| --- | --- | --- | --- |
| before | 27.5% | 70.6% | |
| writes that overlap in part form a run | **45.6%** | 70.6% | yes |
| a read takes unacknowledged sectors from the earlier writes' buffers, and the next write waits only for the server's answer to it | 68.7% | not run | no |
| such a read prefers the copy with the faster writes | 100%, with the p99 of uniform offsets | 100% | no |

So the cause is the alternation of reads and writes. The last step was not planned: a server answers a read only when its data is durable, so a read that followed a write to the slow server took a commit too.
With all steps, 55 ms and an exponent of 0.9 got 100% as well. Commit c785043a has them.

## Why reads were taken out again

A read R between the writes W1 and W2 has its data only in the agent's memory while W2 overwrites the sectors. If the agent restarts, the requests return to a ring, or W1 gets `ENOSPC`, R must run again, and then returns W2.
Each sector stayed linearizable, in 7,000 seeds and an independent test. But the documented arrival order did not hold, and the first version wrongly wrote that into the promise as an exception.
The independent test (model-labelled) counted 67 such reads over NBD and 81 over vhost-user in 20 restarts each, and 345 violations in a full pool, against none before. With the kept step, all three runs have none.

| What a complete design needs | Difficulty |
| --- | --- |
| R's data outlives the agent | NBD can keep it beside the request in the memory file. vhost-user has it in the guest's buffer, but needs a mark in the inflight region. |
| It survives a migration | Only the ring migrates, so a stop would have to complete every such read first. |
| W1 fails after R has taken its data | The older contents are gone where W2 has succeeded, so W1 must count as applied there. Elsewhere R runs again. |

## Other options

| Option | Verdict |
| --- | --- |
| A leave for latency, below the present 100 ms | Built only for [servers that are short of CPU time](slow-server-thresholds.md). A hot stripe gives its server more work than its peers, which is the guard against tenants. A latency that does not depend on the load would also end each trial again. |
| Reorder the waiting requests into a phase of reads and a phase of writes | Not built. It gives up the arrival order. |
| Reads return what the server has, and only their replies wait | The same. |
| Answer a covered read from the write's buffer alone | Rejected. Another host may have replaced a write whose acknowledgement is late, and only a server's answer proves the ownership. |

## The fix: the server leaves

A server now [leaves for its write latency](latency-at-equal-load.md), also with the extra work of a hot stripe, and stays out while its idle probes are as slow. Both `LateServer` tests get over 99%, from 45.4 and 70.6%.
Reads and writes of one block still run in turn, so a hot block waits for a server below the limit of 32 ms, and for one that its group cannot spare.

## Partial overlaps

Each sector of a repeated write gets the data of the latest write that may have started. An intervening read or large request proves that none behind it has.
That later write can then get `ENOSPC` with a part of it applied, as any failed write of two fragments can. The earlier entry rejected partial overlaps for this reason, too strictly.

The simulator passed 3,000 seeds from 44,001,000 with a temporary workload of hot, unaligned ranges (Zipf 1.1, batches of 4 to 10), and 500 unchanged ones from 44,000,000.
Without the later data in a repetition, `WriteRun.IsNotUndoneByTheRepetitionOfAPartialOverlap*` fails over both front ends.

## The cause in events

The analyzer required a third of the latency of all fragments, which one slow server of twelve never had. A disk whose requests mostly wait for overlapping ones cannot answer any delay with more requests, so that threshold does not apply to it.
It now gets `slow_server`, or the new `overlapping_requests` if no server stands out.

Two more kinds of miss said `queue_depth` in a pool at 80 to 95%:

| Case | Cause | Change |
| --- | --- | --- |
| The first second of a slow device: one host of four | The ordinary queueing of the previous seconds outweighed it. Comparing the servers' capacities, the first guess, changed nothing. | The last second alone can name a slow server. |
| A device that skew overloads: 3 or 4 of 7 to 18 events | Late jobs with a skew level cause no deadline lag. | 50 ms of waiting jobs count too. |
