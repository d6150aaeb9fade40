# The store's CPU time per write

## Problem

A write costs more CPU time in format 2 than in format 1, which keeps it from becoming the default. The expected remedy was one memtable cursor for all searches of a write.

## Profile

In a server under random 8 KiB writes in format 2, the store's code took 36% of the logic thread, and none of its functions took over 3%. The two memtables took 10%,
the search of the runs 5%, flushes and merges 4%, and the admission's sums 2%. Most of that is dependent cache misses: a request's data evicts the index between two writes.

## Changes

Each row includes the earlier ones. The instructions are Callgrind's, per random overwrite of `flowdisk-store-benchmark --discard-data --size 512M --disks 12 --block 512 --data 12M`.
That small store makes checkpoints frequent, so it overstates format 2. Larger runs did not end under Callgrind.

| Change | Instructions, format 1 | Format 2 |
| --- | --- | --- |
| none | 15,263 | 38,913 |
| Skip unchanged totals, and keep the sums that admission reads | 14,908 | 38,565 |
| Leaves of 48 entries instead of 480 in the memtables of format 2 | 14,911 | 38,078 |
| A hash table of partitions above the memtable's B-trees | 14,593 | 37,674 |
| A cursor in each leaf | 14,118 | 37,022 |
| Count the entries in doubt by partition, for [the freeze](second-format-for-new-pools.md#what-grew) | 14,351 | 37,424 |

The cursor was the wrong guess. Only the first search of a write misses the CPU's caches, and the repeated ones were 2 to 3% of its instructions.
The hash table takes 80 bytes for each partition in format 1.
