# QOS-34: a server with slow writes limits a disk with hot blocks (open)

[At full size](where-the-time-goes.md), a few paced Zipf disks stayed near 70% beside servers that took 64 to 133 ms per write and never left. The simulator shows that this can be the cause; the machines' disks were not traced.

One disk asks for 1,960 requests/s of 8 KiB at a depth of 128, 30% of them writes, on 8 MiB with a Zipf exponent of 0.6. The pool has 12 idle servers and a round trip of 6 ms.
One server of the hottest stripe gets a latency for each device write. A request may wait for the commit before its own, so it takes up to twice as long. Each cell is one run, from 10 s after the slowdown.

| Latency of a device write | Aligned to 8 KiB | Aligned to 512 B |
| --- | --- | --- |
| 5 ms | 100% | 100% |
| 35 ms | 99.9% | **27.5%**; the server stays, and the first event says `queue_depth` |
| 65 ms | **70.6%**; the server stays, and is named | 100%; it leaves |
| 100 ms | 100%; it leaves | 100%; it leaves |

With uniform offsets, 35 ms cost nothing. The likely mechanism is that overlapping requests of the hottest blocks run in turn, each write at the slow server's latency, and fill the disk's queue.
The server leaves only once its probes take 100 ms, so the harm is worst just below that.

A wrong guess: the first runs raised the latency of `fdatasync`, which changed nothing.

Not built: a lower threshold for giving up one quarter of the groups, which a tenant must not be able to trigger; and overlapping reads that do not wait for a write.
