# Format 2 for new pools

## Problem

Format 2 passed its own tests and the simulator's seeds, but no process could select it, admission ignored its cache misses, and it had been measured
only with 32 disks and up to 10 million extents.

## The setting

`store_format = 2` in the cluster file makes each server migrate its empty store after the join. A field in the cluster map was the first plan. It would
add nothing: no node depends on another's format, and the gate on pool version 4 is already in the server. `config generate` refuses a later change, because
the migration of a full store is untested with real processes.

## Cache misses in admission

| Option | Verdict |
| --- | --- |
| Nothing | Disks that reserve 85% of the reported capacity get 57% of their reservations, with an index of 20 times the cache. |
| The misses of due jobs are no progress of the capacity estimator (b3f019b) | The capacity falls only once reservations are already missed, and a cold server looks like a slow device to its peers. |
| The measured misses of due jobs | Not built. An idle pool admits twice what it can deliver, and its capacity would change with each tenant's locality. |
| The share of the index that exceeds the cache, or the measured misses if they are more (chosen) | Every window is met at 85%. The measured part covers a cache that cannot even hold the interior nodes. |

The price is that a full drive admits about half as many reservations as an empty one, even if they would all be hot. The surplus still gets the rest.
All index reads now count as progress, so the device's own capacity does not depend on tenants. Only the two rates that admission uses are reduced.
The manager lowers those every two minutes, which is fast against the growth of an index.

A surplus job's flow pays for its misses afterwards. At the device queue, a flow with three index reads per request gets 1,250 requests/s beside 5,000 of another.
In a simulated pool the share was less exact: the flow without misses got 3,116 of 8,000 units/s, where equal requests are 2,680 and equal units 4,000.
The likely cause is that a flow's window leaves its queue at a server empty at times. That was not isolated.

## What grew

The store benchmark, on a device in memory of 7 TiB, one run each on a busy machine. The fill is in order, which takes 9 us per write where a random one had not ended in 49 minutes.

| Extents | Disks x groups | Heap with free chunks | Recovery, CPU time | Longest maintenance step |
| --- | --- | --- | --- | --- |
| 1 million | 32 x 64 | 85 MiB | 0.45 to 0.47 s | 2 ms |
| 10 million | 32 x 64 | 488 MiB | 0.48 to 0.64 s | 5 ms |
| 100 million | 32 x 64 | 585 MiB | 0.48 to 0.56 s | not measured |
| 26 million | 12,000 x 64 | 785 MiB | 1.1 to 1.6 s | **670 to 780 ms** |

Nothing grew with the extents. But with the target's disks, the first step of each checkpoint blocked the loop for most of the failure timeout, once per 45,000 writes.

| Change | Longest step |
| --- | --- |
| The entries in memory come from the memtable, and not from a search of it for each partition. The partitions are encoded 4,096 per step, and a mutation first encodes the one that it changes. | 53 to 77 ms |
| The freeze looks up the partition only of an entry that stays in memory. | 66 to 69 ms in a busier run, so it was dropped |
| The freeze visits only the partitions that have an entry in doubt or lost, which the memtable counts. | 14 ms instead of 38 with 2,000 disks, but still 48 to 83 ms with 12,000 |

The manifest still has 20 MB for these disks, which adds 5% to the written bytes. A longer checkpoint interval would lengthen the replay, so the remedy is a manifest of differences.

## The directed tests

376 simulation tests of the store's users ran in format 2. 27 failed with `FLOWDISK_TEST_SECOND_FORMAT=1`, which gives a cache of 16 KiB, a checkpoint every 256 KiB and random misses.

| Tests | Cause | Now |
| --- | --- | --- |
| 6 | The test read the index without a pin. | They take one. |
| 1 | It damaged the first commit, which a checkpoint had released. | It damages the first one that recovery reads. |
| 1 | A server refused to join after a torn commit. The first guess was a fault of the recovery. But the test had rewound the sync mark of a commit whose position had already left the server, so the store was rolled back. | Nothing leaves the server during that write. |
| 1 | Trims merge only with cached neighbors, and a sweep followed only at 1% of the capacity. That is 300 million tombstones on a drive of the target. | A sweep also follows as many trims as a sixteenth of the extents: 1 tombstone is left of 4,096. The test itself checks at once, and needs the default cache. |
| 11 | Their rates, latencies or delays leave no room for a miss per request. | They pass with the default cache. |
| 7 | They fill the memory with extents, which format 2 does not do. | They remain tests of format 1. |

Loading a trim's neighbors in its own job was not built. It costs a read in each run, for a request that counts as one unit. The sweep costs a twentieth of a read per trim.

## Left open

- With 12,000 disks, some maintenance step still takes 48 to 83 ms. A profile with 2,000 disks had shown only the freeze, so the cause is unknown. The recovery took 1.6 to 2.4 s of CPU time in that last run.
- Recovery reads the first page of every segment. That is 114,000 reads on a drive, and 343,000 on an array of 92 TB: 4.6 s at 75,000 reads/s. The sync mark does not replace them,
  because commits may run ahead of it, and a later log could continue into such a leftover commit.
- A flush, a merge and the manifest are not deducted from the capacity (QOS-6).

The long steps and the read of every segment were [removed later](checkpoint-steps.md), and so was [the setting](converting-stores.md).
