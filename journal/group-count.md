# A group count that suits the pool, and grows with it

## Problem

480 groups give 192 servers five each. One group is then a fifth of a drive: a lost drive is rebuilt by five servers, which each take
20% more data, and no balancing is finer than that. `Striping` derives a sector's group and its key from the count, so the count
could not change.

## Options

Only the last was built. The others were compared by reading what they would touch, and by the computed figures.

| Option | Stored keys | What else it needs |
| --- | --- | --- |
| key by the disk's own sector, and split groups | all change | The group is the first part of every key, and the unit of drops, byte counts, catch-up and in-doubt lists. A split would move extents between groups in each store, under writes in flight, with both copies and any merge agreeing on the moment. A trim would no longer be one range per group. |
| split groups, with offsets from the original count | the group part changes, or every scan gets a filter | The same agreement. Synchronization of one child would scan its siblings' extents. |
| a count per disk, over groups 0 to N - 1 | none | The first groups take a share of every new disk too, so they grow without bound. After a loss of the catalog, nothing says which count an orphan has. |
| the count in the disk's id | none | No field in the catalog. But ids are 64 random bits: with a 24-bit marker, one of 120,000 existing disks matches it in 0.7% of the pools, and would read zeros. |
| **disjoint group sets** | none | One number per disk, which clones copy. An orphan's set follows from the groups that hold it. |

Splitting would also spread the old disks over more groups. They do not need it. Their set was sized for a smaller pool, which held their
data and served their requests, so each of its groups is already a small part of a drive. What remains is a disk that is thin today and grows
far beyond the old pool: it stays on at most twice as many servers as its set has groups, which is 960 by default.

## Details

- **16 groups per server.** After the loss of one of 16 machines, the others then hold 34 or 35 groups instead of 32 (unit test). That is 2.5% above
  the mean, and the data limit allows 5%. With 8 per server it would be 17 or 18 instead of 16, and 5.5%.
- **Each set is balanced by itself,** for homes and for substitutes. Counted together, a server could hold mostly the small groups of one set.
- **A new set is 1.5 times the newest one at least.** Growing from 3 to 8 machines gives 576, 960 and 1,536 groups. Growing server by server from 30 to 192 would
  use 6,368 of the 8,192 (computed). The map of 192 servers and 3,072 groups has 81 KB when new, and its bound is 282 KB, against the label's 1 MiB and etcd's 1.5 MiB.
- **A host may have an older map than the disk.** Its session opens only once the map has the set. A guessed striping would write to the wrong keys.
- **The new groups' members start complete,** because no disk can use the set before that map is committed.

## Weights

Servers had equal numbers of groups until one passed 80% of its limit. That keeps the most IOPS, but the small drives of a mixed pool then
run nearly full, where compaction costs most. Weights by size fill evenly, and the requests follow: half of the drives at twice the size leave 75% of the IOPS, but one
such drive among 16 leaves 53%. Replacing a failed drive with a larger one must not halve a pool by default, and a reservation outranks an even
fill. The leader therefore sets the weights, because only it knows the reservations, and it postpones the costly ones until a server is 40% full.

The first version also waited until no group was degraded. A replaced drive then first got the wrong share, and its right one only
after the rebuild (`Space.ASmallServerMovesGroupsAwayBeforeItIsFull` failed).
