# The store's index and its restart time

This describes format 1. `index-on-the-device.md` has format 2.

## Problem

The goals are under 4 GiB of memory per TiB of random 8 KiB writes, which is 32 bytes per extent, and a restart under
5 s with 50 GiB stored. An extent needs a position, a 20-byte version, a checksum and a location.

## Memory

An entry takes 24 bytes, because each sorted leaf stores the group, the disk and the sessions once. The rest is the
allocator: all leaves grow at the same rate, so the chunks that they free are too small for each other. Heap bytes per
entry of the index alone, at ten sizes up to 6.5 million random insertions:

| Entries per leaf | Growth step | In use at the end | Heap size |
| --- | --- | --- | --- |
| 128 | 16 | 27.3 | 29.3 to 32.8 |
| 256 | 4 | 24.8 | 27.1 to 32.1 |
| 256 | 16 | 25.6 | 27.7 to 31.7 |
| 256 | 32 | 26.5 | 29.1 to 32.7 |
| 480 (chosen) | 16 | 24.8 | 28.6 to 30.4 |
| 480 | 32 | 25.3 | 29.7 to 31.8 |

The whole store's heap grows by 31.1 to 31.6 bytes per extent at 50 GiB, so the margin is small. Leaves built from
fixed-size chunks should remove the fragmentation; that is untried.

## Restart

`flowdisk-store-benchmark /dev/shm/FILE --size 66G --data 50G --warmup-passes 0.25 --passes 0.02` stops the store just
before it publishes a checkpoint, which leaves the longest log. The file was on tmpfs, and the load average was 54 to 87
on 32 cores. A run takes four minutes, so the versions were not alternated.

| Change | Restart, s |
| --- | --- |
| first measurement (one run, at normal priority and the highest load) | 31.7 |
| skip the unfinished checkpoint; count a record byte as 48 log bytes instead of 16 when scheduling checkpoints; larger leaves (`5e16120`) | 5.84, 5.95, 6.10 |
| apply the records disk by disk instead of in log order | 4.12, 3.87, 3.56 |

The wrong guess was that reading the log or loading the checkpoint would dominate. A profile showed cache misses instead:
about 5 us for each replayed random write. Grouping by disk removes most of them, but gains nothing on a store with one
large disk.

Two other changes were timed on 2 million extents, three concurrent runs each, and gained nothing measurable against
2.4 to 3.3 s. A leaf search with independent loads took 2.8 to 3.1 s and was removed. Loading a checkpoint leaf by leaf, on top of it, took
2.6 to 3.4 s; it stays because it also allocates each leaf once.

## Faults that the tests found

- A corrupt last commit looked like a torn write, however old it was. The store now seals an idle log.
- One of 400 more seeds of the crash test marked an intact block as lost. With a long backlog, two pending commits wrote
  one page, and a read waited only for the first.
- Another seed corrupted both the seal and the last commit. The seal is now stored twice.
- The store fuzzer pointed an entry at the next commit's header page, and its read waited forever.
