# Layers: the data plane of snapshots and clones

## Problem

A backup had to read the live disk, inside the VM's flow: a guest that reserved 2,000 IOPS got 145. A snapshot needs old data kept on
two servers that apply writes in different orders, repair in-doubt writes under new versions, and each compact by themselves.

A cutoff in (session, sequence) fails for that reason: a repair rewrites old data under a new session, and a server may never store an
older write that arrives late. So each write names its layer.

## Where the layer goes in the key

These were compared on paper. Only the last was built.

| Option | Read with N snapshots | Drawback |
| --- | --- | --- |
| Each layer is a disk of its own | N lookups | With the index on the device, up to N device reads. |
| The same, with a stored map from sector to its highest layer | 2 or 3 lookups | Derived state that every writer, synchronization included, must maintain under a second pin. Twice the entries. |
| An overwrite moves the old extent into an undo layer | 1 lookup | A backfilling member gets the write before the old extent, so the result depends on the order of arrival. |
| Interleave the layers in the offset, per 64 KiB | 1 lookup | A trim of 4 TiB is 67 million tombstones. |
| Independent layers, adjacent in the index | 1 lookup | A scan over all layers cannot stop after a count of extents, so it pages by pins. |

In the interfaces, the layer is the upper 16 bits of a range's offset. The I/O request had no room for a field, and everything that handles one
range needed no change: conditional replacement, retained versions, fetches, repair, the dispute ledger and the list of in-doubt ranges.
The price is 65,534 snapshots in the life of a disk id, seven years of hourly ones. A clone or a rollback starts at 0 again.

A family of disks under one key, with branches, would resolve a clone's read in one lookup too. But 500 clones that all write their first
blocks would put 500 extents under each of those sectors. Separate ids cost one lookup per generation.

## Who chooses the layer

The first design had the manager choose it, and the host store it before the switch. A host's state file may be unwritable, outdated or lost,
and a restored catalog is older than the data. Either would write beneath newer data, into a snapshot. So the servers keep the top layer beside the
fence, and the session chooses the next one.

| Shortcut | Counterexample |
| --- | --- |
| Learn the layer from the extents of each group | A group without a write since the snapshot reports the old layer, and the next owner writes into the snapshot. |
| One round of opens, after the drain | It reaches one server, and the host crashes. The next session writes to the old layer in groups that have not heard of it. The third hears of the seal, and skips the repair of those writes. |
| Servers refuse a layer as soon as the host has sealed it | A partial seal spreads with the copied fences, and one member refuses a repair that the other has stored. They enforce the manager's seal, which follows the complete one. |
| Resume an attempt after a crash | The new session has written to the old layer in one group, and the old session to the new layer in another. That is no instant. |
| Omit a tombstone over an in-flight trim of a lower layer | The host crashes. That trim's repair reads the member that lacks it, and brings the data back on the member that has omitted the tombstone. |

An attached snapshot is a read-only clone with an id of its own. Flows, tokens and revocations then needed nothing new.

## Deletion

Folding a deleted layer into its neighbor would bound the number of layers. But two copies fold at different times, and a synchronization
that has scanned the lower layer before the fold and the upper one after it misses the extent in both. Erasing hidden extents is safe in any order, and
so is copying them back.

The table names the layers that are released, not those that live. An older table is then always safe, tables merge by union, and a
restored catalog cannot release a snapshot that it does not know.

Only data hides a tombstone. A backfilling member stores a tombstone that a complete one omits. If it had collected the tombstone beneath,
and a later synchronization erased the upper one as absent from the source, the data under both would show.

## Found by the tests

| Fault | Found by |
| --- | --- |
| The flag for changed blocks reused the bit of write credit, which seemed free on a block status. Release 0.1.0 sets it on every request of a flow that is behind, so a new server listed no data, and QEMU returned zeros during a rolling upgrade. A bit is free only if every release's `frame.h` says so. | `test_upgrade.py`, 4 of 17 runs |
| A host cached that a snapshot held a block, and returned `ENOSPC` for up to 60 s after the snapshot's deletion. Dropping the cache before a refusal missed the case in which another query had just run, so each refusal now has its own query. | `LayerSpace` |
| A server that missed a seal and its watermark kept acknowledged writes in doubt for good, because no owner repairs a sealed layer. Each could become a dispute in a later merge. A catch-up now takes over the source's confirmation. | a review, then `Layers.ServerThatMissed…` |
| The background comparison of two copies took collected extents for lost writes, and copied them back. | 2 of 200 seeds |
| After a metadata restore, a forced detachment and an attachment could wait forever for a timer that nothing had started. The fault is older than snapshots. | 1 of 3,000 seeds |

## What the tests can find

Each rule was removed in turn, by an uncommitted patch. 400 seeds ran for each, of which half have snapshots.

| Removed | Failed seeds | Failed tests in `layer_test.cc` |
| --- | --- | --- |
| collection stops at a snapshot's layer | 130 | 2 |
| collection beneath later writes | 96 | 1 |
| tombstones merge only without a gap | 46 | 1 |
| a session adopts the servers' top layer | 41 | 1 |
| the seal waits for the lower layers' writes | 14 | 4 |
| the repair of layers below the top | 4 | 2 |
| the seal waits for the in-doubt repair | 4 | 0 |
| only a final extent hides another | 1 | 0 |
| a tombstone over a lower layer's trim in flight | 0 | 2, by the stored state |
| a write raises the top layer | 0 | 1 |
| fences carry the layer state | 0 | 1 |
| a merged read checks disputes above layer 0 | 0 | 2 |
| only data hides a tombstone | 0 | 0 |

## Cost

Random 8 KiB requests at depth 64 in the simulator, on two servers of 20,000 units/s, with a disk of 512 MiB. It was written once, and then got
65,000 random writes: without snapshots, over 100 snapshots, or over 10 generations of clones. Each figure is one run of an uncommitted test. The
instructions are those of `IoService::Job::start` under callgrind, with a disk and writes of an eighth of that.

| | No snapshot | 100 snapshots | 10 generations |
| --- | --- | --- | --- |
| reads; writes per second, index in the cache | 39,200; 18,900 | the same | the same |
| reads per second, with a cache of 128 KiB for an index of 2 to 4 MiB | 20,600 | 19,600 | 7,100 |
| writes per second, with that cache | 10,100 | 16,900 | 12,000 |
| instructions for a cached read | 7,400 | 27,000 | 42,000 |
| instructions for a write | 43,000 | 44,000 | 36,000 |

The clones read 4,500 a second until a read stopped loading ancestors once nearer layers covered it. They still miss the goal of 90% without
the cache, because each ancestor costs a leaf: an index's oldest run has no filter. The shared key of a family would have avoided that.

Where a server's CPU is the bottleneck, reads probably miss the goal in both cases; that was not measured in time. Half of the instructions with
100 snapshots were a linear search of leaves whose entries overlap. That search is now a bisection, which was not measured.
