# Why a write cost a server more than in 0.2.1

## Problem

Against the release 004b6fa, uniform 8 KiB writes were 12% slower, and took the servers 67 us of CPU time instead of 40. With 100 recent snapshots, a read took them 60% more.
The suspects were mirrored commits, the index of format 2, the storage threads, allocations and timers.

The machines have no hardware counters, and their speed varies by 15% within a minute. So profiles are normalized here: **samples per 100 samples in the cipher library,** whose work per request is constant.
Two profiles of one build still differ by about 10%. The builds in a table ran in turn, on a busy Zen 5 machine unless stated.

## Attribution

The servers of `benchmarks/compare.py --dir /dev/shm --jobs write`, one profile each:

| Build | All | Kernel | Store | Other own code | Allocator | Copies, checksums, clock |
| --- | --- | --- | --- | --- | --- | --- |
| 004b6fa | 657 | 230 | 136 | 76 | 34 | 71 |
| 953cf9a1 | 911 | 230 | 322 | 136 | 57 | 57 |

| Cause | Share of the increase | Evidence |
| --- | --- | --- |
| the index of format 2 | 73% | Searches of the runs 48, flushes and merges 45, the reverse memtable about 30, restated entries 16. |
| the [change journal](catch-up-journal.md) | 16% | 40, nearly all in one B-tree insertion per write |
| the allocator | 9% | mostly for the memtables |
| the storage threads | none in this profile | A loop that competes for its core offloads nothing. On an idle machine they add 7 to 22%; see below. |
| mirrors, timers | none | A tmpfs gets no mirror. The timer heap has under 1%. |

The time is in **dependent cache misses**, about 50 per write by a count in the source. A request's data evicts the index before the next request arrives.

## Changes

| Change | What it removes | The affected code: before; after | Job |
| --- | --- | --- | --- |
| A partition's memtable leaves in an array, the first inline, each with a 64-bit mask of its blocks (33004366) | two of five misses per search, two of three allocations per partition | 96; 57 | 400 hosts, 8 KiB writes |
| Retained versions by partition (357a3c47) | a B-tree with three entries per node | 20; 14 | the same |
| The change journal merges 512 ranges at a time, or when it is read (1695e97f) | most insertions, because few segments are read | 29; 11 | the same |
| Pools for a request's job, pin, read and callbacks (40751fad) | six allocations per read. A batch overflows glibc's thread cache of 7. | 50; 22 | 400 hosts, 8 KiB reads |
| No check for maintenance after a client's read (7d9371c0) | about 2,000 instructions | 7; 0 | the same |
| The blocks of a fragment enter the index together, and adjacent reverse removals are joined | 32 searches of a memtable become 4 | 138; 69 | 1 MiB writes (\*) |
| Room for a fragment's entries in the index's vectors | about ten allocations per fragment | 21; 9 | 1 MiB reads (\*) |

(\*) With the faster cipher library, so the unit is smaller. In the first three rows, unchanged code fell by about a fifth too, so the gains are that much smaller than they look.
Prefetching a leaf's contexts, a hash table of fences, cheaper appends in the run writer and fewer clock reads were each too small to measure.

`flowdisk-store-benchmark --discard-data --warmup-passes 0 --size 7T --data 50G --disks 12000 --sequential-fill --passes 0.08`, both builds at once, three runs:

| CPU us | 953cf9a1 | With the changes |
| --- | --- | --- |
| write of 64 KiB | 42.5 (42.1-44.7) | 30.5 (29.5-31.8) |
| overwrite of 8 KiB | 22.8 (19.5-23.4) | 17.0 (16.1-17.7) |
| read of 8 KiB | 6.0 (5.9-7.4) | 6.4 (5.5-6.6) |
| longest round of the overwrites, ms | 9.4 (7.8-9.6) | **13.7** (12.8-14.0) |

The longest round grew. The first guess was a scan of all partitions at the freeze, but without it the round took 14.4 ms against 16.2. The likely cause is a rehash of the memtable's table, whose slots grew from 32 to 96 bytes.
A new memtable reserves as many as the previous one had, so that happens only when the number of written partitions doubles.
Of the runs in [store-index.md](../docs/store-index.md#measurements), the one with 12,000 disks rose from 14 to 20 ms, and those with 1 and 10 million extents did not.

### The storage threads

They started at 80% of the loop's utilization, together with the socket threads. They now start at 97%, when the loop is the limit even without its socket calls. An idle Zen 3 machine, five and four runs:

| | 004b6fa | From 80% | **From 97%** |
| --- | --- | --- | --- |
| `compare.py`, 8 KiB writes/s | 86,000 (78,800-88,300) | 87,000 (82,400-88,500) | 89,400 (88,700-96,300) |
| the servers' median CPU us per write | 40.9 | 52.6 | 49.1 |
| `one_server.py`, mix, units/s | | 192,400 (190,200-217,400) | 199,500 (183,200-215,300) |
| its CPU us per unit at 75,000 units/s | | 24.9 (23.0-25.9) | 23.9 (22.1-24.7) |

Both later columns also have the new TLS record layer. In an earlier, noisy series the servers took 50.9 us per write in 004b6fa, 72.6 in 953cf9a1, and 63.0 with the first five changes.
That build took 58.1 in format 1, and 51.5 without storage threads. The threads stay for the saturated server, where they [gained 9% of the mix and 28% of the reads](server-speed.md#each-step).

**The rate of writes is back at the release's. Their CPU time is not: the servers still take 20% more.** A write must search the runs, restate what it replaces, update a second tree and pay for merges, which format 1 did not.
The benchmark's stores of 2 GiB flush four times as often as a real one, but a real one merges more levels.

### Many layers

The memtable was searched once for each layer, through a B-tree and a pointer. One scan of the leaves' array now skips those whose mask lacks the block. That left 22% more CPU time than without snapshots (822 against 673).
A third of it was the binary search of a partition's 100 layers, which the ids at its two ends now bound. On an idle machine, a read then took 24.3 us (24.0-30.2) against 21.9 (20.7-22.0), at the same rate. On two busy cores the profile still showed 21% more.
Writes reached 25,100, 40,300 and 42,400 a second against 44,200 (43,300-46,200). The first of those runs was not examined.
A search from the top layer down was not built: in this benchmark, the visible version is on average about half-way down.

## Tried without gain

- **Two plain writes and one sync for a mirrored commit,** again. Alone, on an ext4 file, that takes 141 us against 183 for two durable writes, 121 for one, and 192 as a chain of linked operations.
  In the product, a write at depth 1 took 815 us (782-905) against 741 (709-807), and 659 (627-717) in 88abd4d, which has neither a mark nor a mirror. On a busy machine it doubled the latency: the sync needs another wake-up of the loop and of a kernel worker.
- **`glibc.malloc.tcache_count=1024`** lowered the allocator from 55 to 42 for reads, and `mxfast=0` to 51. The pools do better, and need no environment variable.
- **Huge pages for the heap** (`glibc.malloc.hugetlb=1`) were ahead in most pairs, by about 5%, and within the ranges in all. These machines grant them only on request. A kernel with `transparent_hugepage=always` needs no setting.

## A fault that the changes exposed

With the new timing, one seed of `CrashModelTest` failed in format 1. Replay confirms an entry early if a later watermark will. For a tombstone that another one then replaces, the running store does not, because it no longer has that version.
So a replay ended a retained version that the running store had kept. No read differs, since a tombstone never falls back to it. Replay now leaves tombstones to the watermark (`AReplayRetainsTheSameDataBeneathTwoTombstones`).

## What remains

[performance.md](../docs/performance.md#one-server-against-400-hosts) has the result at ffd1766a: 1.60 times 004b6fa for reads, and 1.14 for the mix, whose writes probably use up most of what its reads gain.
At the target's rate, the p99 is 9.7 ms (8.1-20.6) against 6.8 (4.2-10.9). That was not traced; it was as high with the storage threads from 80%.

Shares of the logic thread of a saturated server, for 8 KiB reads of 400 hosts on an idle Zen 3 machine, after the first five changes:

| Search of the index | Start and end of the store's read | Frames and admission | Replies | Socket calls left on the loop | Wake-ups and the ring | Scheduler and the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 19% | 25% | 13% | 10% | 6% | 7% | 20% |

No function has over 6%. Prefetching a batch's searches could hide most of the first column, but it repeats each search, and gains nothing at light load; it [lost before](server-allocator-and-prefetch.md).
At a server's share of the full-size pool on ext4, the kernel has 39% of the CPU time, TLS had 15% before the new record layer, and our own code has 37%.
