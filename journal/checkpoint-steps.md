# Checkpoints and starts with 12,000 disks and 92 TB

## Problem

With 12,000 disks in 64 groups, a maintenance step blocked the loop for 48 to 83 ms, each manifest had 20 MB, and a start read one page of every segment
([earlier figures](second-format-for-new-pools.md#what-grew)).

## The long steps

The benchmark had timed only the call that starts a step, and so missed the work in its callbacks. It now reports the longest *round*: the CPU time for 64 requests, with all maintenance in between.
The first three causes came from reading the code. The others came from `perf record -g`, as the longest series of samples without a request.

| Cause | Change |
| --- | --- |
| The freeze copied each partition's entries in doubt, and the manifest visited them again. | They are carried over in steps, or before their partition changes. Until then, reads use the frozen memtable. |
| The end of a flush freed the memtable, with three allocations per partition. | 64 leaves per iteration of the loop |
| The end of a merge freed up to 512 MiB of cached nodes. | 64 nodes per iteration. With 512, `malloc` spent most of 35 ms on sorting the freed chunks. |
| A flush step took 8,192 entries, each in another partition: 16 to 28 ms. | A partition counts as 12 entries more. |

With 12,000 disks, on a busy machine, one run each:

| State | Longest round of the overwrites | Recovery: CPU time; bytes in reads |
| --- | --- | --- |
| before | not measured; the longest call took 48 to 83 ms | 1.5 to 2.4 s; 1,082 MiB in 114,698 |
| the first three changes with 512 frees per iteration, and the base | 33 and 71 ms in two runs | 0.9 to 1.5 s; 833 MiB in 114,710 |
| all changes, and no scan | 14 ms | 0.9 to 1.0 s; 415 MiB in 16 |

The benchmark uses the C library's allocator, as the server does [again](server-allocator-and-prefetch.md).

One round of the first fill still takes 150 to 230 ms. The guess was the growth of two hash tables of 768,000 partitions, but 64 shards for each (c672979c) left it at 232 ms.
That stretch of the profile mixes the encoding of partitions with merges. So writes probably wait there for a checkpoint with a new base, which takes about 450 steps, and the loop runs on. That was not isolated.
One run of 10 million extents had rounds of 324 and 467 ms while it only read. A repetition under `perf` had none over 6 ms, and their cause is unknown.

## The manifest

| Option | Verdict |
| --- | --- |
| A longer interval | It lengthens the replay. |
| A denser encoding, with a dictionary of disks | About 9 bytes per partition instead of 26, by estimate. Each checkpoint would still visit 768,000 partitions. |
| A base in the log | It would keep the log from being reused. |
| A base in a file of the index, and the changes in the manifest (chosen) | Overwrites change no partition. A new base is written once the changes have cost as much as it does. |

A store with under 4,096 partitions never has a base. The first checkpoint after a start writes a new one, so the table need not restore what has changed, and a page that the parity replaced is renewed.

## The scan of all segments

It finds a commit beyond damage in the log. The sync mark alone did not replace it, because commits may run ahead of the mark.

| Option | Verdict |
| --- | --- |
| Read only the lowest free segments | The writer's choice also depends on runs that no manifest lists, so no count is certain. |
| Chain each commit to its predecessor | It stops a later log from continuing into a leftover commit, but changes the format and accepts the damage. |
| A commit that starts a segment waits until its predecessor is covered (chosen) | Such a commit then implies a mark at or beyond the end of the replay. Only that case, or a damaged mark, needs the scan. |

The wait is one write of the mark per segment of at least 8 MiB. Stores of up to 4,096 segments keep the scan and do not wait, because a segment of 512 KiB holds few commits.

## Not shown

A fill of 1 billion extents with `--size 10T --data 7812500M --sequential-fill --disks 400`, on the code before these changes, had not ended after 86 minutes of CPU time. It [ended later](a-billion-extents.md).
Writes of 512 B have an amplification of 3.23 at 80% of the capacity, and those at depth 1 of 2.52, so the goal of 1.5 holds only for larger or batched writes.
