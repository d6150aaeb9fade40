# The logic thread after format 2: a flat table stays, allocators and prefetching do not

## Problem

[The last attempt](server-speed.md) left 7.5 us of logic per 8 KiB read, against a goal of 4, and named what remained. A profile with every transfer offloaded had no function above 5%.
The index took 17%, a chain of seven dependent cache misses. The allocator took about 13%, the state of connections 11%, wake-ups of other threads 5%, and the map's protobuf messages 3%.

## Results

`benchmarks/one_server.py` on 18 of 32 cores, three alternating runs of 1.5 s. **The machine was noisy:** it waited 42 s for its hypervisor in 233 s, so only large differences count. Rates are thousands of units/s.

| Build | Reads | Logic; all, us | Mix | Logic; all, us | Light load, us |
| --- | --- | --- | --- | --- | --- |
| 004b6fa | 100 (79-124) | 9.7; 29.4 | 119 (84-148) | 8.2; 22.7 | 76 (75-82) |
| 5f6a19ce, format 1 | 143 (119-153) | 6.8; 28.5 | 176 (165-191) | 5.4; 21.5 | 83 (83-93) |
| and a flat table of groups | 141 (104-151) | 6.9; 28.6 | 203 (185-206) | 4.8; 20.2 | 89 (84-109) |
| **and format 2, with that hour's other commits (kept)** | 124 (84-126) | 7.9; 30.3 | 144 (140-159) | 6.8; 23.9 | 88 (86-103) |
| and jemalloc in one arena (574466d8) | 116 (111-122) | 8.4; 36.9 | 146 (142-146) | 6.5; 24.4 | 92 (84-99) |
| and prefetching of the index (10dd79a2) | 97 (95-119) | 9.8; 40.5 | 139 (76-144) | 7.0; 26.4 | 85 (85-94) |
| and ThinLTO | 98 (86-137) | 9.5; 40.3 | 134 (126-155) | 7.1; 28.4 | 86 (85-92) |

**The goals are missed:** 1.24 times the release for reads instead of 2, 1.21 for the mix instead of 1.8, and 7.9 us of logic instead of 4.
A second, quieter series compared the release with the jemalloc build only: 116 (104-130) and 140 (132-146) for reads, **162 (156-173) and 140 (137-188) for the mix,** and 30.5 and 38.0 us at the target's rate.
So the mix is not shown to be faster than the release's. The largest step down is the row of format 2, which other commits share.

- **The flat table** has a group's epoch, this server's state and its partners in one cache line. It removes `find_member`, 3% of the thread, from the profile. Its gain in rate is within the noise.
- **Prefetching** took one step of twelve requests' searches at a time, through the partition table and the memtable. It was written for format 1. In format 2 most reads end in the runs, which it does not reach.
- **ThinLTO** needs `llvm-ar`, and showed no gain.

## Why allocators fail a small memory limit

The reproductions of SPACE-3 and SPACE-34 set `RLIMIT_DATA` to 32 or 40 MiB above a server's size. That counts private writable mappings, touched or not; `RLIMIT_AS` is not involved.
Samples of `VmData` and `RssAnon` during SPACE-3, in format 1:

| Allocator | SPACE-3 passes | MiB resident; mapped, at the end | Cause |
| --- | --- | --- | --- |
| glibc | **2 of 3** | | The failed run went from 24 to 53 MiB within 8 s, while status showed almost no usage. Not traced. |
| tcmalloc, default | 0 of 1 | | |
| tcmalloc, thread caches of 4 MiB in all | 2 of 7 | 45; 65 | Probably its central caches for each size class, which growing leaves fill in turn. No setting bounds them. |
| jemalloc, `narenas:1,tcache_max:4096` | 4 of 4, and `--idle` and SPACE-34 once each | 24; 64 in the tightest run | With defaults, each new thread maps an arena of its own (inferred). Two runs had mapped 80 MiB more before the limit was set, and proved little. |
| the same with `retain:false` | 2 of 2 | 23; 48 | Not taken: unmapping holes may exhaust the count of mappings in a large heap. |
| mimalloc, `eager_commit=0` | 2 of 2 | 56; 113 | It had mapped 108 MiB or more before the limit was set, and proved little. |

So one configuration passes, and it has lost the gain: jemalloc then has 5 to 6% of the process's samples, as glibc has. It also deadlocks with libfaketime. It was landed on the strength of the tests, and taken out after the measurement.
**SPACE-3 is therefore open in part:** with glibc and format 2, one of four runs ended a server with `bad_alloc`, at 3% usage. A passing run left 6 MiB of the limit. The cause was not traced; the buffers, stacks and the change journal do not shrink with the limit.
With tcmalloc (57ec1e69, format 1, 26 cores for the hosts), reads reached 161 (151-162), with 163 for large caches and 156 without the buffer pool. That series has no run with glibc.

## Light load

The release needs 76 us per request, and every later build 83 to 92. This job ran first here, so the earlier guess, compaction after the heavier jobs, is **wrong**. The cost was not removed.
At 12,500 units/s, sends with the peer's wake-up take 24% of the thread, TLS about 15%, the store's file 8% and sleeping 5%. The largest new item is the change journal, with 2.5%; the rest was not attributed.

A fifth of the packets at that rate are bare acknowledgments. Clearing `TCP_QUICKACK` after each send (57ec1e69) cut 731,000 packets to 674,000 on loopback, in one run each. It was not kept: it costs a system call for each send, and at an MTU of 1,500 a fragment has several segments, which are acknowledged anyway.

## ThreadSanitizer

A server built with the `tsan` preset served 40 synthetic hosts with TLS for 8 s each of `read`, `mix`, `write` and `share`, with every transfer forced onto its socket and storage threads (7e34951c has the switch).
That ran on tmpfs at 5f6a19ce, and on ext4 at 3873f490, with **no report under load.** OpenSSL is not instrumented. Two things to know for a repetition:

- At the exit, it reports the signal handler's write of the loop's eventfd against its close. The ring orders the two, which the sanitizer cannot see. Suppress it with `race:record_signal`.
- `cluster start` may report that the node has exited, because the sanitizer turns `vfork` into `fork`. The node runs.

## Not built

Threads that own their connections, replies built off the loop, and one index search per request instead of a pin and a read.
