# The writes of many disks share a commit's flushes

## Problem

A commit starts as soon as the previous one is durable. So at a fleet's rates the drive never rests, and a commit holds one or two writes. Each costs two flushes, with their interrupts and kernel workers.
At 7,000 requests/s with 45% writes, a server on ext4 caused 0.62 flushes per request. On separate machines the drives were [over 80% busy at any rate](where-the-time-goes.md).

## Options

The next commit waits for a multiple of the mean latency, if it was requested while the previous one was being written. A busy machine, `one_server.py --dir /var/tmp`, medians of three alternating runs:

| Delay, in latencies | `light`: flushes per request | CPU us | `share`: flushes | CPU us | p50, us |
| --- | --- | --- | --- | --- | --- |
| 0 | 0.62 | 89 | 0.50 | 51 | 585 |
| 1 | 0.41 | 84 | 0.37 | 51 | 632 |
| **2 (kept)** | 0.30 | 83 | 0.19 | 49 | 879 |
| 4 | 0.20 | 79 | 0.20 | 46 | 901 |

| When to delay | Result |
| --- | --- |
| If the next commit ends with another disk's write, as ext4's journal does for processes | Two writers at depth 1 fell from 1,951 to 1,267 writes/s. |
| **If 12 or more disks have written in the last 32 commits (kept)** | A few VMs on an idle pool are never delayed, at any depth. |

A commit of 128 KiB starts at once. So does each commit of a device that gets [no mirrors](mirrored-commits.md#when-a-commit-gets-one), because it is saturated or needs no flush.

**Not built: omitting the sync mark when the next commit follows at once.** That commit also proves that its predecessor is complete. But one damaged range may cover both, and the mark is elsewhere.

## Results

`benchmarks/experiment.sh 3` of 9121d3c8, on an idle machine with ext4 on a loop device, and an [initialized file](file-initialization.md). Medians of three alternating runs of 1 s. **The delay was at most 1 ms there.**

| Job | Delay | Requests/s | p50; p99, us | Flushes per request | CPU us per request: server; whole machine |
| --- | --- | --- | --- | --- | --- |
| `share` | no | 12,500 | 1,220; 4,662 | 0.22 | 73; 222 |
| | yes | 12,500 | 1,563; 4,901 | 0.11 | **64; 195** |
| `light` | no | 7,000 | 692; 2,620 | 0.43 | 109; 323 |
| | yes | 7,000 | 750; 3,944 | 0.18 | **98; 279** |
| four writers at depth 1, on 100 disks in turn | no | 3,490 | 1,065; 2,747 | 1.01 | 128; 457 |
| | yes | **2,107** | **2,103**; 3,825 | 0.81 | 132; 517 |

The last job shows the cost, and is why the bound is now 0.5 ms: P5 counts a disk as demanding if its depth suffices at an idle pool's latency plus that much.
A delayed commit may also become too large for a mirror, and then waits for its sync mark.

**A wrong guess:** that commits were most of the drive's CPU time on separate machines. Their profile then showed 730 flushes a second beside 7,400 reads.

## Tests

`CommitDelayTest`. The delay changes only when a commit starts, so the order of writes and flushes is the same.
