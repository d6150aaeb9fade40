# Trim, write-zeroes and block status

## Problem

A stripe has 64 KiB and a pool 480 groups, so any range of 30 MiB touches every group. Release 6332a21 sent one fragment
to each, charged 480 units, and kept the disk's queue in order. Scripts on a local cluster showed the effect. They ran once
each on a shared, busy machine, so the times show the order of magnitude only. The release's figures are from the fault report.

| Case, at a limit of 1,000 unless noted | 6332a21 | d35a040 |
| --- | --- | --- |
| `mkfs.ext4` on 500 GiB | 132 s | 2.6 s |
| import of an empty 4 GiB image | 65 s | under 1 s |
| a read behind 64 trims of 1 GiB | 32 s | under 0.1 s |
| `nbdinfo --map` of 4 million extents, no limit | quadratic; a neighbour's reservation is missed | 7.0 s; the neighbour gets 4,999 of 5,000, with no event |

## Options for the cost

| Option | Verdict |
| --- | --- |
| Charge 1 unit per request and send as before. | Not built. A flood would get 960 device units for each unit. |
| Send one message per server, with a list of groups. | Not built. Each group has its own epoch, retry and sequence, old servers need the old path, and an empty range still costs one unit per server. |
| Charge afterwards for the work that the servers report. | Not built. The 960 messages are the work, so nothing gets faster. |
| Cache holes in the disk's address space. | Not built. One group's hole is 16,000 separate stripes of a 500 GiB disk, so all 480 answers must be merged at once, which is the long slice that hurt the neighbour. |
| Cache the allocation per group, in the session. | Built (d35a040). The host is the only writer, so an answer stays true. Each group reads ahead by itself. |

The cache sits in the replicator, not in the request pipeline. A read can return one fragment of a write whose other fragments
are still in flight, so the cache must change at the fragment's sequence. The check of overwrites in a full pool then uses it too.

A request that the cache answers completely still sends one step. Without it, a deposed host would acknowledge a write-zeroes
over the next owner's data.

## A bug that I landed

d35a040 could skip a zero over acknowledged data. When the cache starts to track a group, it marks the writes in flight. A zero
in flight became a hole at its completion, although a later write had overtaken it and completed before the tracking began. My
reasoning had covered only the writes in flight. Another fault mix found it in seed 2217 within ten minutes; one of my own 1,500
seeds had failed before the landing, and I had landed without reading why. Now such a zero drops the group from the cache (718d73b).

## Tombstones

The release left a tombstone whenever a zero overlapped any unacknowledged mutation, so duplicate trims of empty sectors grew a
store without bound. Only an unacknowledged write of data needs one. In a full pool the host also omits trims of holes, because
a backfilling member stores every tombstone.

Tombstones over real data stayed for good: 168 bytes for each trimmed block.

| Option | Verdict |
| --- | --- |
| Erase tombstones below the watermark. | Not built. A returning member keeps its older data of the current session unless the source has a newer version. |
| Let a large trim cover the tombstones in its range. | Not built. Scattered trims of a 4 TiB disk leave 0.5 tombstones per group in each 2 GiB request, so nothing would merge. |
| Merge in the background, wherever the in-doubt mark is clear. | Not built, because it loses data. An evicted server still gets watermarks, and would cover a write that it missed with a newer tombstone. |
| Merge the 80 extents around each new tombstone, below the watermark of that request. | Built (718d73b). The request names the group epoch, which proves that this member has all earlier writes. |

In the simulator, 4,096 scattered blocks left 1,380,828 bytes without the merge, and leave under 86,016 with it. A burst of trims in one group
that is deeper than 40 can leave tombstones until a later trim comes near.

## A crash during a trim

Repair read an in-doubt range from any complete member. If that one had missed the trim, it copied all the data back: 13 to 16 s.
Taking any member's in-doubt tombstone as the truth would be wrong, because a backfilling member can hold a stale one. Repair now
asks each complete member for the block status and zeroes what any of them lacks. That needs no new message. At most 32 steps are in
flight, which also bounds what is in doubt. With one server paused during the trim, the first reads took 0.3 and 0.4 s.

Since 2dfc1a3 a group serves its other sectors during the repair. The test of this case read outside the trim and then compared the
stores, so it saw the copies before their repair and reported a conflict that no client can read. It now also reads inside the trim,
within the same time bound. A second test delays each step of the repair by 500 ms and expects such reads to wait. It fails without
`must_wait_for_repair` when the block status is delayed; once the zeros are sent, the replicator holds the reads anyway.
