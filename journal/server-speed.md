# Data bytes leave the server's logic thread

## Problem

A storage machine of the target serves 75,000 units/s to 400 hosts. `benchmarks/one_server.py` measures that: 400 synthetic hosts with 800 TLS connections load one real server,
and compare every read with the latest write. Every request is due. The *mix* has a mean of 31 KiB and half writes. The store is on tmpfs unless stated.

At f2b0da5 the logic thread was saturated while half of the server's six cores were idle. Shares of its time, from `perf`:

| Job | us per unit | Device calls | Checksums and copies | Store | Requests, scheduler | Hand-over to I/O threads | Allocator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 KiB read | 13.2 | 18% | 6% | 19% | 14% | 10% | 12% |
| mix | 8.8 | 24% | 17% | 28% | 10% | 7% | 7% |

**The roofline** is a stand-alone data path with the same sockets, TLS library and copies, and no logic. It needs 24.8 us per 8 KiB read and 13.5 us per unit of the mix, measured on a busier day.
Six cores then carry at least 242,000 and 444,000 units/s.

## Design

- **Storage threads.** The store passes each read with the expected checksums of its blocks (`Storage::read_and_verify`), and each commit as a list of buffers (`write_parts`).
  While the loop is 80% busy, one thread reads and verifies, and one writes. Each has its own ring. The simulator uses the default implementations of the two calls.
- **One checksum pass.** A frame's decoder records the CRC of each 8 KiB in the buffer, and the store's entries take it from there. A read reply's CRC is combined from those of its blocks.
  Unaligned data is still read twice.
- **One buffer per read,** into which all its runs are read, so eight separately written blocks need no copy. A pool of 8 MiB recycles such buffers.
- **No offload while the loop is preempted.** In `local-fleet.toml`, preemption looked like load: the servers' I/O threads grew to 3.5 cores, and added two wake-ups to due requests.
  The loop now keeps its work while it waits in a run queue for over a fifth of its busy time. This was not measured by itself.

**The plan was that a connection's thread reads, verifies, encrypts and sends.** It was not built. A read's result returns to the logic thread instead, which costs it one batched completion, as the report of a sent reply would.
The reply is then built after the read, as before. Its residence time, the device model, the 3 s timeout, the repair path and the segment's pin did not change, and a slow sector blocks no connection.
The price is one more crossing of threads in the latency, and data that is read on one core and encrypted on another.

## Results

4b9c74cd against the release 004b6fa, three alternating runs of 3 s on an idle machine of 32 cores. The commits between them also hold snapshots and changes of the index.

| Job | Build | Units/s | p50; p99, ms | CPU us per unit | Of that, logic thread |
| --- | --- | --- | --- | --- | --- |
| 8 KiB reads | 004b6fa | 98,700 (96,300-98,900) | 8.4; 22.0 | 30.7 (30.5-31.6) | 9.9 |
| | 4b9c74cd | 131,700 (125,900-139,700) | 5.9; 12.0 | 33.6 (30.6-34.1) | 7.5 |
| mix | 004b6fa | 165,400 (163,600-174,200) | 17.0; 27.4 | 17.4 (17.1-17.5) | 6.0 |
| | 4b9c74cd | 208,800 (204,900-228,400) | 12.9; 23.0 | 20.5 (20.2-20.7) | 4.6 |
| mix at a machine's target rate | 004b6fa | 75,000 | 0.93; 6.3 | 25.8 (25.7-26.9) | 12.2 |
| | 4b9c74cd | 75,000 | 0.96; 5.7 | 29.2 (28.8-33.0) | 12.4 |
| 8 KiB, 45% writes, light load | 004b6fa | 7,000 | 0.20; 11.8 | 79 (76-79) | 76 |
| | 4b9c74cd | 7,000 | 0.25; 2.5 | 98 (80-98) | 88 |

**Both goals are missed:** 1.33 times the release for reads instead of 2, and 1.26 for the mix instead of 1.8. The server is at 54 and 47% of the roofline.
CPU time per unit is **higher** in every job. At light load two of three runs were 25% worse, of which over half is on the logic thread. That was not traced: the comparison of f2b0da5 with f1d7f558 below does not show it,
so it may come from later commits, or from the compaction that follows the larger volume of writes in the preceding jobs. Seven runs of that job alone, on a busy machine, gave 101 us (84-107) for the release and 100 (76-175), which decides nothing.

### Each step

One idle machine of 32 cores, the server on 6 and the hosts on 12. Thousands of units/s, as the median and range of three alternating runs of 1.5 s. **Compare only within a block:** one build gave 132, 145 and 152 in the three.

| Build | 8 KiB read | Logic; all, us | Mix | Logic; all, us |
| --- | --- | --- | --- | --- |
| f2b0da5 | 84 (74-92) | 11.6; 33.0 | 151 (151-153) | 6.5; 18.6 |
| pool, one checksum pass, no commit copy | 103 (94-113) | 9.5; 28.8 | 170 (141-186) | 5.9; 17.8 |
| **and storage threads (kept)** | 132 (123-147) | 7.4; 31.4 | 185 (178-194) | 5.2; 21.2 |
| and pooled jobs with prefetching (f1d7f558) | 132 (113-138) | 7.5; 32.6 | 193 (191-217) | 5.0; 20.7 |
| | | | | |
| f1d7f558 | 145 (145-146) | 6.7; 30.3 | 228 (220-248) | 4.3; 18.5 |
| with jemalloc | 155 (154-160) | 6.3; 28.5 | 248 (246-251) | 3.9; 17.9 |
| with tcmalloc | 166 (159-168) | 5.9; 26.9 | 235 (235-254) | 4.0; 19.2 |
| with mimalloc | 165 (156-169) | 5.9; 27.1 | 229 (224-240) | 4.2; 18.7 |
| | | | | |
| f1d7f558 | 152 (146-169) | 6.4; 28.0 | | |
| with an own TLS record layer (e1a6f96b) | 168 (142-171) | 5.9; 21.8 | | |

The second row also has the other changes between f2b0da5 and 22b82bfd. On ext4 with `O_DIRECT`, on 5 cores of a busy machine, 8 KiB reads rose from 39 (36-48) to 62 (62-62), and the mix stayed at 70 (64-75).

### What did not change

| CPU us, in the same setting | f2b0da5 | f1d7f558 | With jemalloc | With the record layer |
| --- | --- | --- | --- | --- |
| server at 7,000 requests/s of 8 KiB | 77 (73-88) | 76 (75-81) | 76 (74-77) | 69 (67-94) |
| server at 75,000 units/s of the mix | 26.5 (25.1-26.8) | **28.3** (28.0-28.9) | 27.5 (26.3-28.5) | 22.9 (22.3-23.1) |
| `./run benchmark`: 8 KiB read; thousand IOPS | 41.6; 126 | 43.3; 126 | 38.1; 131 | 32.5; 144 |
| 1 MiB read; IOPS | 4,233; 2,217 | 4,249; 2,145 | 4,067; 2,248 | 3,492; 2,343 |
| 1 MiB write; IOPS | 8,265; 1,039 | 8,372; 1,128 | 7,950; 1,179 | 6,906; 1,390 |

The threads raise a server's ceiling, and cost 7% more CPU time at the target's rate. In `./run benchmark` the two agents are the limit.

## Light load

A quarter of `local-fleet.toml` (4 servers, 100 agents, no faults) on 8 cores of a busy machine met every window. Agents took 38% of the cores, servers 30%, the generator 7% and etcd 3%.

| Share of | Socket calls, with the peer's wake-up | Ring and sleep | TLS | Device calls | Own code | Allocator, copies, checksums |
| --- | --- | --- | --- | --- | --- | --- |
| a server's logic thread | 24% | 5% | 13% | 11% | 29% | 8% |
| an agent | 26% | 9% | 15% | | 28% | 9% |

A server makes one receive, one send and 0.7 ring calls per request, and sleeps 0.35 times, so there is little left to remove. No function of ours has over 2%.
The same code takes about five times as long as at saturation. Cold caches are the likely cause; the machine has no hardware counters. The 91 nearly idle agents take 5% of the cores.
**Nothing that was kept lowers this cost.**

## Options that lost

- **An own TLS record layer** (e1a6f96b). OpenSSL does the handshake and exports the traffic secrets, as for kernel TLS. libgcrypt encrypts without a copy or a lock. It passes tests against OpenSSL's record layer,
  and is the only option that saved CPU time everywhere: 9% at light load, and 18 to 25% in the other jobs. It was rejected as cryptographic code of our own in front of customers' data.
  OpenSSL 3.0 spends that time on parameter lookups, allocations and copies for each record, which its API cannot avoid.
- **Another allocator** gains 7 to 14% of saturated reads, and nothing at light load. Each, preloaded with its defaults, fails two of the three reproductions of SPACE-3 and SPACE-34, which limit a server's memory. With jemalloc and tcmalloc, servers end in `bad_alloc`. A replaced `operator new` with
  a larger cache (in e1a6f96b) keeps those sizes. It gave 93 (90-104) against 84 (78-111) on a busy machine, together with two other changes, and was rejected as plumbing of our own.
- **Pooled jobs, prefetching of a connection's state, and fewer checks for maintenance** (f1d7f558) stayed within the ranges. The allocator's share fell only from 11 to 9%.
- **No round trip for write credit** was not built. Only surplus writes during a backlog, and a link's first large ones, ask for credit. Without it, `large-writers/server-network` meets 19% of its windows ([ablation](rate-control-removals.md)).

## What stands between the result and the roofline

The logic thread still takes 7 us per read against a goal of 4, and is the limit: the server uses 4 of its 6 cores. Its profile is flat. Of a read, 24% are the store, mostly index lookups;
29% session checks, the map and the scheduler; 16% the hand-over of sockets; and 11% the allocator. A cache line takes 220 ns to pass from one of this machine's cores to another and be seen there.
In the order of their estimated gain: threads that own their connections and pass flat batches (15%), another allocator within the memory limit (10%, measured), one index lookup per request, and a flat table of groups (`find_member` alone has 2 to 7%).
Beyond that, a machine needs several servers. [A later attempt](server-allocator-and-prefetch.md) tried the allocators and the table.

## Wrong guesses

- **"A pool can align every buffer."** glibc leaves a gap of nearly a page before each aligned allocation. The simulator's device keeps its pages in buffers, so `SizesAndDepthsInASmallSurplus` took 10.4 GiB, and the kernel ended it in a parallel run.
  With alignment on request only, it takes 5.5 GiB.
- **"Idle agents waste the fleet's cores on timers."** They wake about 65 times a second, but that is the 5% above.
- **"A build at the lowest priority does not disturb a benchmark."** With no idle core, the scheduler put all of the server's threads on one, which halved its rate.
