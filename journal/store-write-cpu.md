# The store's CPU time per write

## Problem

A write costs more CPU time in format 2 than in format 1, which keeps it from becoming the default. The expected remedy was one memtable cursor for all searches of a write.

## Profile

In a server under random 8 KiB writes in format 2, the store's code took 36% of the logic thread, and none of its functions took over 3%. The two memtables took 10%,
the search of the runs 5%, flushes and merges 4%, and the admission's sums 2%. Most of that is dependent cache misses: a request's data evicts the index between two writes.

## Changes

Each row includes the earlier ones. The instructions are Callgrind's, per random overwrite of `flowdisk-store-benchmark --discard-data --size 512M --disks 12 --block 512 --data 12M`.
That small store makes checkpoints frequent, so it overstates format 2. Larger runs did not end under Callgrind.

The CPU time is the median and range of six runs with `--size 64G --disks 400 --data 2G` and 8 KiB writes, all variants at once on separate cores of another machine.

| Change | Instructions, format 1 | Format 2 | CPU us, format 1 | Format 2 |
| --- | --- | --- | --- | --- |
| none | 15,263 | 38,913 | 8.3 (6.0 to 9.0) | 12.5 (9.6 to 14.8) |
| Skip unchanged totals, and keep the sums that admission reads | 14,908 | 38,565 | 7.8 (6.0 to 9.4) | 12.2 (8.6 to 14.7) |
| Leaves of 48 entries instead of 480 in the memtables of format 2 | 14,911 | 38,078 | 8.1 (5.8 to 9.5) | 13.1 (8.7 to 14.5) |
| A hash table of partitions above the memtable's B-trees | 14,593 | 37,674 | 7.3 (5.6 to 8.8) | 11.3 (8.6 to 14.2) |
| A cursor in each leaf | 14,118 | 37,022 | 7.3 (5.6 to 8.7) | 11.3 (9.1 to 14.3) |
| Count the entries in doubt by partition, for [the freeze](second-format-for-new-pools.md#what-grew) | 14,351 | 37,424 | 7.4 (5.3 to 8.8) | 12.4 (8.3 to 14.3) |

Together they save 6% and 4% of the instructions. No difference in CPU time exceeds the noise.
The cursor was the wrong guess. Only the first search of a write misses the CPU's caches, and the repeated ones were 2 to 3% of its instructions.
The hash table takes 80 bytes for each partition in format 1.

## End to end

`benchmarks/compare.py` with 4 servers on 16 cores, tmpfs and TLS, and an index that fits the cache. Each figure is format 2 over format 1, from two alternating runs of 3 s.
The hypervisor took much CPU time during the first repetition on both sides.

| Three repetitions | Before the changes | After them |
| --- | --- | --- |
| 8 KiB writes/s | 0.94, 0.93, 0.97 | 0.80, 0.91, 0.99 |
| their CPU time, all roles | 1.15, 1.12, 1.06 | 1.14, 1.13, 1.07 |
| their p99 | 1.25, 1.14, 1.13 | 1.24, 1.29, 1.13 |
| 8 KiB reads/s | 1.00, 0.94, 0.97 | 1.05, 1.01, 1.00 |

The write rate is within the goal of 10% in five of six repetitions, and the CPU time in two. The changes show no gain here. Format 2 still adds 4 to 7 us to each copy of a write.

Untried: prefetching a request's partition, memtable leaf and run nodes while it waits in the device queue, and a reverse memtable that is only appended to and sorted at the flush.
