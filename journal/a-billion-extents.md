# A store with a billion extents

## Problem

The goal is under 1 GiB of memory and a start within 5 s at this size. An earlier fill had been stopped after 86 minutes of CPU time, and the suspicion was a cost that grows with the index.

## The fill

`flowdisk-store-benchmark FILE --discard-data --warmup-passes 0 --size 10T --data 7812500M --sequential-fill --disks 400 --passes 0.002` makes 125 million writes of 64 KiB. One run, at load averages of 20 to 240:

| Extents, millions | 40 | 120 | 200 | 400 | 600 | 800 | 960 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU us per write, over the last 40 million extents | 31 | 39 | 45 | 51 | 45 | 49 | 55 |
| heap with free chunks, MiB | 534 | | 599 | 605 | 628 | 650 | 688 |

It took 98 minutes of CPU time, so the earlier run was probably near its end. Nothing grows in proportion: 24 times the extents cost 1.8 times as much per write.
That is the logarithm that the design expects. Merges, which rewrite an entry several times for each sevenfold growth, had about half of the profile at 200 million extents.

| Change | Gain |
| --- | --- |
| The benchmark's device keeps a bitmap of its stored pages, instead of a hash lookup for each written page | That lookup went from 14% of the profile to 1%. |
| Progress lines | None, but they show when a run will end. |
| One disk instead of 400 | 27 us against 31 at 10 million extents. Not taken. |
| A longer checkpoint interval during the fill | Not built: it would not measure the server's memory. |

## Result

| At a billion extents | Measured | Goal |
| --- | --- | --- |
| heap in use; with free chunks | 590 MiB; 738 MiB, of which the [cache](index-cache-size.md) has 572 | under 1 GiB |
| three starts after a crash, with the longest log | 0.51 to 0.59 s, and 423 MiB in 7 reads | under 5 s |
| random 8 KiB overwrite | 1.005 reads of the index, a write amplification of 1.11, and 49 us of CPU time | |
| longest round of 64 writes | 29 ms in the fill, and 11 ms in the overwrites | |

The figures are for the store alone, on a device in memory: a server adds its buffers, and a real device the time of those reads. The program was built from 953cf9a1 with the cache's growth,
so it lacks the later changes of the memtable and of the page checksum. The runs with 1, 10 and 100 million extents were repeated with them, and needed the same memory as before.

An overwrite here takes more than twice the CPU time of one at 8 million extents with the same cache per extent. That was not profiled.
