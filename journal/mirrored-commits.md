# A small commit is written twice at once

## Problem

Since [REPAIR-5](REPAIR-5-damaged-last-commit.md), a write waits for its commit and then for the sync mark: two durable writes in turn, after the wait for the commit before its own.
Depth-1 writes on ext4 [fell by 40%](cost-of-the-fixes.md). At full size, each server's drive was [86% busy with small flushes](where-the-time-goes.md) at any rate.

The mark exists because a block that fails its checksum in the last commit is either torn or acknowledged and damaged, and the two need opposite treatment.
Evidence that is written *at the same time* as the commit cannot say which: a power loss may keep the evidence and tear the block. So with one round of writes, the evidence must be able to restore the block.

## Options

| Option | Result |
| --- | --- |
| The mark beside the commit | Ambiguous, as above. It is the behavior of release 0.2.0, whose torn writes wait for the partner ([REPAIR-10](REPAIR-10-torn-write-waits.md)). |
| Parity of the blocks beside the commit | Restores one page. A power loss tears any number. |
| Recognize a torn sector by the log's earlier contents | Needs one write only. But a device that loses one acknowledged write then undoes it silently, and the log must be read or cleared ahead. |
| A plain second copy (the prototype) | 430 us instead of 672 for 16 KiB. A block that is damaged in both copies looks torn, and an acknowledged write is undone. |
| **A second copy with a stamp in every sector (kept)** | As fast, and loses nothing that the mark proved. |
| Only the copy is durable, and the log follows | One flush. But one lost write of the copy and a power loss would then undo an acknowledged write. |

A stamp has the commit's sequence and a checksum. A sector that a power loss left unwritten is *valid and older*; a damaged one is *invalid*. So the mirror has the mark's three states:

| | Sync mark | Mirror | Recovery |
| --- | --- | --- | --- |
| covers the commit | has its sequence | complete | applies it; a mirror also restores its damage |
| proves that it was not acknowledged | valid and older | one sector is valid and older | discards it if a block fails |
| proves nothing | invalid | neither | applies it, and a failed block is lost |

Both are wrong in the same case: the device has lost the write of the evidence, and the commit is damaged too.
Three details were needed. A torn mirror is erased at the next start, because the next commit has the same sequence. A flag in the mark says that the area was initialized, or an older store's zeros would count as damage.
And a server reads its store before it may write to it, so the restored pages are served from memory until then. [store-format.md](../docs/store-format.md#mirrors) has the format.

## When a commit gets one

A mirror doubles a commit's bytes, and costs a copy and a checksum pass on the logic thread. The slots have 256 KiB, because a commit at full size has an estimated 130 to 200 KiB. The prototype's 64 KiB would have missed them.

- **Its size is at most 128 MiB/s times the mean latency.** Where bandwidth decides the latency, the mark is faster.
- **No job has waited for the device in the last second.** The first rule alone holds for ever on a saturated device of under 256 MiB/s, whose throughput it would halve. This was reasoned, not measured.
- **No commit of the process has taken under 60 us.** Without this rule, a starved event loop made a fast device look slow, and the server mirrored its commits.
  `ASaturatedCpuReturnsOnlyAfterTheTrialDelay` then failed, because the server was not evicted in time. A tmpfs gets no mirror either.

## Results

An idle machine of 32 cores, ext4 on a virtual drive, three alternating runs of 2 s. The last three rows of each block are one build with the switches of 57ec1e69.

| `compare.py`, 8 KiB writes | Depth 1: IOPS | p50, us | Depth 64 on 8 disks: IOPS | p99, ms |
| --- | --- | --- | --- | --- |
| 88abd4d, without a mark | 1,077 (960-1,262) | 709 (635-750) | 67,200 (54,800-68,200) | 26 (23-29) |
| sync mark | 848 (718-874) | 1,012 (963-1,020) | 53,400 (47,000-62,800) | 29 (27-31) |
| **mirror, both writes durable (kept)** | 866 (821-1,013) | 856 (807-872) | 54,100 (45,600-56,800) | 36 (35-45) |
| mirror, two plain writes and one sync | 898 (799-1,015) | 872 (872-1,004) | 54,500 (47,500-55,600) | 34 (27-42) |

| `one_server.py --dir /var/tmp`, 8 KiB | `share`: p50, us | p99, ms | CPU us | `light`: p50, us |
| --- | --- | --- | --- | --- |
| sync mark | 1,041 (1,005-1,142) | 8.7 (5.8-20.3) | 86 (86-88) | 621 (588-704) |
| **mirror, both writes durable** | 853 (840-915) | 9.9 (7.4-11.0) | 84 (83-88) | 642 (621-651) |
| mirror, one sync | 1,046 (919-1,087) | 6.4 (4.6-9.2) | 89 (85-93) | 623 (547-755) |

The mirror lowers the median of a lone write by 15%, and that of a server's share of the full-size pool (62% writes) by 18%. The median of `light` is a read.
**The goal is missed:** a depth-1 write still takes 21% longer than in 88abd4d, down from 43%, and its rate is within the mark's range, because a few writes of 5 ms set the mean.
The probable cause is that this drive runs the two writes and their flushes one after the other. The p99 of deep writers was higher with mirrors in all three runs; that was not traced.
The number of durable writes per commit is the same as with the mark, so a drive is as busy as before. One sync instead has half the flushes, but its further round trip through the loop cancelled the gain. It was not run on separate machines.

## Not done

A write still waits for the commit before its own. Overlapping commits would break the rule that only the last one can be torn, on which the reuse of pages rests.

## Tests

`CommitMirrorTest` damages, reverts or makes unreadable each page of both copies, tears each sector of the mirror, and damages both. `MirrorSeeds/CrashModelTest` cuts the power at random with mirrors on.
The cluster seeds with slow devices write mirrors after each start, until one commit has been fast.
Once, 1,120 seeds (1 to 120, 200 to 799 and 400 from 1,000,000,200) ran with every write latency at 200 us or more, which keeps the mirrors on. All passed.
