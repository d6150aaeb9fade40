# The size of the index's cache

## Problem

The cache was capped at 512 MiB. That is 0.77 bytes per extent on a drive of the target, but 0.06 on a machine's array of 92 TB, where the interior nodes no longer fit. The effect had only been argued.

## Measurement

`flowdisk-store-benchmark FILE --discard-data --size 7T --data 62500M --ordered-fill --warmup-passes 0.1 --passes 0.25 --cache BYTES` has 8 million extents, with the cache scaled to them.
One run each, on an overloaded machine, so only the counts are exact. Those of the overwrites include their merges.

| Cache per extent, bytes | Index reads per random read | Per overwrite | CPU us per read; overwrite |
| --- | --- | --- | --- |
| 0.06, as on the array | 2.46 | 2.66 | 33; 45 |
| 0.3 | 1.24 | 1.36 | 19; 26 |
| 0.45 | 1.00 | 1.08 | 16; 25 |
| **0.6** | **1.00** | **1.00** | 17; 21 |
| 0.75 | 0.99 | 0.99 | 17; 23 |
| 1.5 | 0.96 | 0.97 | 16; 27 |
| 3 | 0.92 | 0.92 | 19; 25 |

So the array's devices did 3.5 operations per read instead of 2, and its CPU twice the work. A real array has about three more runs than this store, and probably did worse.
The knee agrees with the format: a leaf of 290 entries takes 64 bytes in its parent, and the newer runs, with a sixth of the entries, take 12 bits of filter for each.
Beyond the knee, five times the memory saves 8% of the reads.

## Options

| Option | Verdict |
| --- | --- |
| 1/16,384 of the device, without a cap | Not built. An array with 100 million extents would fill 3 GiB with leaves, against the goal of 1 GiB. |
| A key of the cluster file | Not built. The default would stay wrong, and a memory limit already lowers the cache. |
| 0.6 bytes per extent, if that exceeds the former size | Built first. A drive full of 512 B extents would take 7 GiB, so the guests' requests would decide a server's memory again. |
| The same, up to 1/16,384 of the device (chosen) | Nothing changes below 895 million extents, or on a device of up to 8 TiB. The target's array takes 4.7 GiB, and at most 5.2. A full store of 4 KiB blocks gets the second row. |

The cache follows the count at each checkpoint and start. It still takes at most a quarter of the server's memory, and never counts as used space.
That growth is GROW-9, and `LargeStoreTest.TheCacheOfAnArrayHoldsTheInteriorNodesWithinItsBounds` is its expected failure.
