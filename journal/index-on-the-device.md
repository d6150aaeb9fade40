# The index on the device

## Problem

The index took 29 to 35 bytes of memory per extent, without a bound: 240 GiB for a machine with 66 TiB. A restart replayed all of it, at 46 to 78 s
per TiB. Servers fill evenly, so they ran out of memory together, and again at each start. Two more structures grew with the data: 4 bits of reference
count per page, and the compactor's scan of the whole index.

## Options

Only the chosen ones were built. The others' figures are computed.

| Question | Option | Verdict |
| --- | --- | --- |
| structure | copy-on-write B-tree | About one page per random write: half as much again for 8 KiB. |
| | one run and a memtable | With 750 million entries and a memtable that replays in a second, also about a page per write. |
| | runs per group | A flush would write hundreds of small runs. |
| | one list of runs for the store (chosen) | A merge of the oldest run needs its size in free space, which is 0.3% of the data. |
| what a write replaces | blind writes, resolved by merges | No read on a cold write. But the bytes per disk and layer would be estimates until the next full merge, and reserved space needs them exact. |
| | a lookup, and another in replay | 100,000 random reads before serving. |
| | restate the old entry in the log (chosen) | 56 more log bytes per overwrite. Retention and accounting see only the memtable, as in format 1, and replay reads no run. |
| free pages | compaction alone | Measured in `store-layout.md`: 1.56 bytes written per byte, and 2.11 with skew. |
| | a bitmap from each full merge | No second tree, but it is a scan of the index, and a restarted full store would have no free pages until one ends. |
| | reference counts on the device | Each overwrite changes a random one, so they need a merge tree too, and they do not name a block's owner. |
| | a reverse tree (chosen) | The same code as the forward one. It serves the allocator and the compactor. |
| deletion | a range tombstone over older runs | The collector could not tell which hidden entries an overwrite had already released. |
| | rename the partition (chosen) | The collector then uses ordinary erasures, which are safe against a crash without a new rule. |
| damaged page | repair its keys from the other copy | The versions there are unknown, so the server must first cease to count as a copy. A leaf of a new run spans about a 400th of all keys. |
| | every node twice | Doubles the index's writes. |
| | XOR parity, then the first option (chosen) | 7% of the index. One page, or 16 KiB in a row, costs nothing. |
| a fragment as one entry | a second entry type | Every user of `Entry` would need it. |
| | a flag in the leaf's encoding (chosen) | 5 bytes for each further block. The cache still holds 24. |

Restating whole entries gives the invariant that the merges rest on: a newer run hides all of an entry or none of it. So format 2 has exactly the entries that format 1
would have, the capacity formula did not change, and format 1 is the same code with a memtable that is never flushed.

A pin is a copy of the resolved entries, and not a reference to cached pages. It then survives merges untouched, and only a freeze refreshes it.

## Results

These figures are for b3f019b. Against 6332a21, on an idle machine, at 80% of the capacity on tmpfs, three alternating runs:

| CPU per request, us | 6332a21 | Format 2, cached | Index 20 times the cache |
| --- | --- | --- | --- |
| 8 KiB overwrite | 4.96, 5.47, 7.34 | 11.13, 11.54, 12.40 | 19.5, 20.3, 25.0 |
| 8 KiB read | 3.93, 4.67, 4.80 | 5.89, 6.02, 6.02 | |
| 4 KiB overwrite | 3.90, 4.21, 5.18 | 10.10, 11.17, 11.37 | |
| 512 B overwrite | 4.79, 5.60, 6.85 | 18.2, 19.1, 19.6 | |

The candidate ran seven cases at once and 6332a21 four, which shares the memory bandwidth unevenly. Retained versions and layers also came in between. Two goals are missed:

- **Cached reads are a quarter slower, and writes take twice the CPU.** The profile of a write is flat: 20% the search of the runs, about 28% the two memtables, and 7% flushes and merges.
  The guess had been that merges would dominate. A write still descends the memtable five times; one cursor for the pin, the restatement, the retention and the assignment is untried.
- **Cold writes reach 41 to 65% of the cached rate,** not 80%. Each needs one read and the decoding of one leaf. Only blind writes would remove those.

A leaf's decoding went from 7.9 to 3.5 us for 308 random entries, and from 12.2 to 5.3 us for 665 sequential ones, with its state in integers instead of the bit fields of an `Entry`.
Searching the encoded page would make a miss cheaper still, and would nearly double what the cache holds.

## What failed on the way

- **Surveys of two segments.** The allocator used to read the reference counts when it needed pages. A survey is a maintenance step, which waits in the device queue, and meanwhile
  the writes went inline. In `ReservationsHoldWhileAPool80PercentFullIsOverwritten`, utilization fell from 0.959 to 0.775 and reservations were missed. By the free bytes that a survey aims at:

  | Share of the device | 1/64 | 1/32 | 1/16 | 1/8 (chosen, up to 128 MiB) |
  | --- | --- | --- | --- | --- |
  | utilization | 0.816 | 0.846 | 0.901 | 0.933 |

  Format 1 has 0.952 with the last. The wrong guess was that the allocator gave up too early within a commit: trying every surveyed segment changed no count.
- **Pins that counted blocks.** A block status of 8 MiB of sequential data took more than 50 ms in many steps. Pins now count fragments.
- **A pin that split a tombstone.** Hidden entries limited the neighbors of a trim, so tombstones stopped merging. Such a pin now includes its outer entries whole.
- **An index that kept its segments.** In the crash test, 1.4 MiB of runs held 8 of 32 segments after larger ones had been merged, and the store refused writes. A store that is short of space now copies
  the runs out of its last segment.
- **A lost trigger.** The count of visible entries was not restored at a start, so a deleted disk's entries stayed in the runs until the next flush.
- **A salvage that kept the catch-up cursors.** They claimed writes that the salvage had lost, so the catch-up would have promoted a copy with holes. A reading of the code found it, and not the first test.
- **Thread stacks.** With `RLIMIT_DATA` at 100 MiB, servers still died at 620,000 extents: seven idle stacks of 8 MiB counted. With stacks of 1 MiB, they held over 3 million each at health `ok`.

## Left open

- A full drive of 7.68 TB is not measured. Its fill was stopped after 65 minutes, at 328 million extents, and its overwrites after 700,000.
- The heap had 127 MiB with its free chunks after three restarts and ten million cold reads in one process, with a cache of 64 MiB. The nodes' unequal sizes are the likely cause.
- The memory for each (group, disk) pair and the manifest grow with the number of disks. A freeze encodes all of them in one step.
- The start of a migration passes over the whole memtable once, without yielding.
- Recovery reads the first page of every segment: 114,000 reads on 7.68 TB.
- The scrub reads the forward leaves, but no parity page, and the reverse tree only as merges do.
- The oldest run has no filters, so each ancestor of a clone costs a cold read a leaf.

## On the store of 0.2.1

Format 2 predates several invariants of that release. `index-pins.md` has the server's side.

| Invariant | Now |
| --- | --- |
| No write before the join | A page is read from its parity, and rewritten only by a read after the join. A salvage first makes the store outdated, also for the reverse tree, whose damage loses nothing. It therefore waits while the store is a last copy. |
| A slow media error is remembered | The runs are read and written through the same `SlowErrorCache` as the blocks. |
| Tombstones are counted | The manifest has their count for each layer. |
| The memory limit bounds the usage | The cache takes at most 25% of the limit, and the checkpoint interval keeps the memtables near 15%. The partitions and resident entries may take 30%, and count as used space. The fences and a migration's frozen memtable are not charged. |

`docs/store-index.md` has the memory and the recovery for 1 and 10 million extents. A random fill of 100 million had not ended after 49 minutes on one core, and was stopped.
`decode_node` and `find_first_child` led its profile, with 16% and 11%: beyond the cache, even the first write of a sector reads a leaf of the oldest run, which has no filter.
