# Why the agent has one event loop

## Problem

With two agents, saturated reads stop when both loops are full. The plan was to shard each agent by disk. Separate agents are an upper
bound for that, since they share no budget, reports or state.

## Measurement

8 disks at depth 64 (8 for 1 MiB) over vhost-user-blk with TLS, 4 servers on tmpfs, 16 virtual cores of an idle machine with AVX2. Medians
of three interleaved runs of 1 s. "Eager" offloads every transfer from 50% utilization.

| Variant | 8 KiB reads/s | CPU us: hosts; servers | 1 MiB reads/s | CPU us |
| --- | --- | --- | --- | --- |
| 2 agents | 159,800 | 14.2; 17.7 | 2,400 | 1,618; 2,100 |
| 2 agents, eager | 191,200 | 21.9; 20.3 | 2,400 | 1,778; 2,097 |
| the same, and I/O threads spin for 100 us | 176,600 | 27.6; 24.4 | 2,500 | 1,834; 2,139 |
| hosts and servers offload from 30%, and spin for 200 us | 192,500 | 26.1; 28.2 | 2,700 | 1,855; 2,009 |
| 6 agents | 220,300 | 22.8; 26.1 | 3,100 | 1,643; 1,992 |

On another machine, with 32 cores, 6 agents gave 249,000 and 274,000 reads/s against 166,000 and 182,000, in single runs. Writes gained
nothing in either series, but both also paid for the first use of the machine's memory.

Six agents serve 1.4 to 1.5 times the reads, at 1.5 times the CPU per read or more. The same requests in flight make smaller batches, and
the agents and servers then use 11 of the 16 virtual cores. The goal of 370,000 needs less CPU per request, which shards raise.

## Decision

No shards. They would multiply every server's connections and pings, and need a budget, demand reports and the freeze of a snapshot
across threads. An average host of the target issues 3,000 IOPS, and one loop serves 80,000. A pool with many more servers than this
benchmark's four may show a larger gain; that was not measured.

The offload thresholds stay too: a fifth more reads cost a third more CPU on cores that belong to VMs.

## Where the CPU time goes

A saturated 8 KiB read without I/O threads, on the same kind of machine, in percent:

| Part | Host, 13.4 us | Server, 18.0 us |
| --- | --- | --- |
| kernel; of that, copies; wake-ups | 29; 5; 9 | 39; 13; 3 |
| AES-GCM | 19 | 17 |
| copies outside the kernel | 14 | 6 |
| checksums | 3 | 6 |
| allocator | 4 | 5 |
| clock | 4 | 2 |
| flowdisk's own code | 21 | 19 |

No function of flowdisk has over 2.5%. A 1 MiB read costs 9 and 14 us per 8 KiB, so about two thirds of the cost follow the bytes.

## Tried without gain

Each is the median of three to six interleaved runs, as CPU us per 8 KiB read of hosts and servers.

| Change | With | Without |
| --- | --- | --- |
| 512 instead of 32 consecutive requests on one path, for larger sends | 15.0; 19.1 | 15.2; 18.5 |
| `-flto=thin` | 14.8; 18.3 | 15.2; 18.5 |
| tcmalloc (1 MiB reads cost 7% less) | 14.0; 18.2 | 13.2; 17.2 |
| hosts offload from 90% utilization, without a minimum duration | 17.8; 18.6, at 162,000/s | 16.9; 17.3, at 165,000/s |

Sends and receives through the ring were not built. With 400 connections and one request per send, a server's loop spent 61% in the kernel and 15% in
OpenSSL's record code. Both are spread over the state of each connection, and the entry into system calls was under 1%. The ring would
remove only that entry.

## Against the releases

Commit "Record the work on TLS, polling and shards", with TLS on tmpfs, in thousands per second and CPU us. `docs/performance.md` has the ranges.

| Job | 6332a21 | d64d0fd | NBD | vhost-user-blk |
| --- | --- | --- | --- | --- |
| 8 KiB read | 171; 30 | 154; 31 | 153; 39 | 183; 34 |
| 8 KiB write | 89; 82 | 83; 81 | 68; 108 | 67; 105 |
| 8 KiB write, Zipf | 90; 80 | 82; 81 | 70; 106 | 43; 129 |
| 1 MiB write, MiB/s | 1,288 | 1,007 | 984 | 964 |

Before layers and the index on the device, vhost-user-blk wrote 89,000 a second at 72 us, on smaller disks and another machine. In a server's
profile on a busy machine, the index lookup is now 11% of a read, against about 6%. The low rate of skewed writes over vhost-user-blk is unexplained; that front
end holds a write until an overlapping one has completed. On ext4, `poll_us = 0` changed neither the reads' rate nor their CPU time.

Polling is not the cause of the slower writes: on tmpfs they reached 74,700 a second with it and 74,900 without. The servers' own code is 43% of their
write profile, against 31% earlier, and the servers take 59 us per write, against 45. The largest parts are `find_leaf` (3.5%), `find_entry` (2.6%), the change
journal (2.2%) and `find_partition` (1.4%). The next step is fewer index descents per write.
