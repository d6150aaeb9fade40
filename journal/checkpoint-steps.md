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

@@STEPS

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
