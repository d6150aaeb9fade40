# Layers on the servers: the port from the archive

## Problem

Commit b3f019b, [the archive](archived-tree.md), had working [layers](layers.md). Since it branched, the servers had gained rollback repair, write replay, the tombstone
sweep, saved revocations and accepted losses. Each of them assumes that a hole reads as zeros, or that a confirmed extent stays until it is
overwritten. With layers neither holds, and a textual merge shows no conflict in most of those places. So the port started from today's
files, and went through every caller of `visit_extents` and every use of `kMaxDiskBytes`.

## Conflicts

| Mechanism | Counterexample | Resolution |
| --- | --- | --- |
| replay, offers | A rolled-back member lacks a trim in an upper layer. Its hole counts as zeros, so the old data returns and no event is raised. | A member lacks a zeroing wherever it reads data, in any layer or ancestor. |
| the same | A collected extent looks like a lost write. A replay leaves a marker that nothing can repair, and an offer raises a false alarm. | The receiver ignores the parts that a higher layer hides. |
| offers | The sender repeats a page until its source has a superseded write, because an older release ignores offers. A source that declines would block the catch-up for good. | No such release has layers, so the rule skips disks with layers. |
| tombstone sweep | A merge across a gap zeroes the data that shows through it. | A gap ends a run, except in layer 0 of a disk without ancestors. |
| the same | The archive's fences dropped the ancestors beyond 1 MiB, so a substitute would take a clone for a plain disk. | Each fence names the nearest ancestor, whose own state has the rest. |
| saved revocations | A reader's revocation would stay in every store for good. Without it, a restart would accept the reader again, because a start skips the entries that the store has. | It is part of the snapshot's disk label until the layer is released. |
| the same | A start would skip a layer table that no label holds yet. | The saved sequence number waits for the labels. |
| no write before the join | A layer table from etcd would write a label, and hide a rollback. | It is saved with the revocations. |
| format 1 | Its pin covers any range whole, and the archive paged by pins. A page would be a whole group. | `list_extent_page` cuts at a plain offset that is common to all layers. |
| collection | An evicted server may learn of a seal before it learns of its eviction. It would take its own unacknowledged write for final, and erase the data beneath. | A sealed write in doubt counts only after etcd has confirmed the map. |

The last row is reasoned, not shown: the window is the difference between two polls of etcd, and no seed has reached it.

### Which writes of a released layer to ignore

| Option | Result |
| --- | --- |
| all of them, as planned | Loses a write that is still visible: an image serves, a snapshot is taken and deleted, and the partner returns. `PartnerRestoresAVisibleWriteOfAReleasedLayer` has that case. |
| all of a sealed layer, in a replay | A member that was down at the seal has no recorded position for them, and may serve a merge. Rejected on paper. |
| the sender decides by its own extents | It lacks the hiding extent until the same page has copied it, and has no pin of the ancestors. Rejected on paper. |
| **the receiver decides, under a pin of all layers and ancestors** | The sender keeps what was declined, and collects it after its promotion. |

## Found by the seeds

The archive checked for garbage by each server's own layer table. The check now takes the layers that the API's disks and snapshots
read. That found the third and fourth rows.

| Fault | Seeds |
| --- | --- |
| A restore took a snapshot's reader for a misnamed disk. After two restores the reader had the disk's name, and the disk read as an old snapshot. | 11 of 200 showed a symptom |
| A seal waited forever for a replay that one copy had answered, which is kept until the next group epoch. The disk could take no snapshot any more. | 25 of 400 kept an unsealed layer |
| A failed snapshot left its layer unsealed, so each later overwrite kept the old data until the next snapshot. Servers now report it, and the manager seals it. | 44 of 200 had garbage before, 24 of 300 after |
| A write stayed in doubt on a returned member, and the data beneath it was never collected. The comparison of such writes now confirms them, a copy respects a watermark that has overtaken it, and the collector has the rule above. | 5 of 400 |

Wrong guesses: dropping the rule for sealed writes in doubt seemed free, because the seal carries a watermark. But a member that was away misses it, and
its promotion does not wait for the comparison that would confirm them. The first retry of such writes also queued every other write in doubt that its
scan met, which doubles the queue in each round if two overlap; reading the code found that.

A directed test found that a reader could get an image from before the seal, while the servers still answered a seal before etcd had their position.

## Tombstones beneath tombstones

The archive erased a tombstone only beneath data. A block that is written and trimmed between each two snapshots then left one tombstone per snapshot for good.
The reason was that two copies may zero a sector in different layers, and a synchronization erased the copy's tombstone before it stored the source's.
It now stores the source's first, in the same log, so a confirmed tombstone may hide another. No test reaches a failure between those two steps.

## What the tests can find

Each rule was removed in turn, by an uncommitted patch. The tests are those of `layer_test.cc` and `layer_repair_test.cc`. Most were written after the rule.

| Removed | Failed tests |
| --- | --- |
| a hidden write is not lacked | 2 |
| a visible write of a released layer is lacked | 1 |
| a zeroing is lacked over the data of a lower layer | 4 |
| it is not lacked over zeros | 2 |
| a tombstone is offered for a hole above a lower layer | 2 |
| a declined offer does not repeat the page | 1 |
| a gap ends a run of tombstones | 5 |
| fences carry the nearest ancestor | 1 |
| a reader's revocation ends with its layer | 1 |
| no label changes before the join | 1 |
| the scrubber reads every layer | 1 |
| an answered replay does not hold a seal | 1 |
| the manager seals an abandoned layer | 1 |
| a sealed write in doubt hides data | 1 |
| a confirmed tombstone hides a tombstone | 1 |
| a catch-up confirms a write; a copy respects the watermark | 1; 1 |

No test covers the saved sequence number's wait for the labels, or a label above 48 KiB.

At 3141c54b, 3,324 of 3,324 seeds passed:

| First seed | Count | Kind |
| --- | --- | --- |
| 500,002,000 | 1,500 | format 1 |
| 900,001,000 | 700 | format 1, planned restarts |
| 1,500,001,000 | 700 | format 2 |
| 1,900,001,000 | 400 | format 2, planned restarts |
| 2,500,000,000 | 24 | 33 to 40 servers |

Those had 22,994 snapshots, 12,577 deletions, 4,985 clones, 156 rollbacks to a snapshot, 5,252 merges, 3,329 migrations, 647 restores and 706 groups with an
accepted loss. Each of those restores uses a backup from the moment of the loss; only directed tests have older ones. At aabd33b9, 3,000 more seeds passed: 1,500 from
600,000,000, 600 from 950,000,000 and 900 from 1,600,000,000. The goal of 50,000 was not run.

## Cost

In the simulator, where devices are the bottleneck, reads and writes kept 100% and 95% of their speed with 100 snapshots, and 100% and 98% with ten
generations of clones (one run each). The CPU time of a request was not measured, with or without layers.

## The archive's tests

Two tests wrote over an unacknowledged write on one connection. Such a write now waits, so they use a second connection. One bounded the bytes that a deletion writes
at 64 KiB, to show that no data moves, and now measured 72 KiB. It counts the stored guest sectors instead.

`BootOf500ClonesBreaksNoReservation` passed in the archive, and fails now (SNAP-2): 66 of 145 windows miss, down to 70%. With 500 ordinary disks
in place of the clones, 64 of 156 miss, down to 76%, so layers are not the cause. The boot takes 11 s of the surplus, so its requests probably become overdue, as in QOS-20. That was not tested.

## Open

A host owes its last watermark to every server only while one is down. After a planned move, the new member may therefore keep a copied write in doubt,
and the released data beneath it (SNAP-1; 2 of 1,100 seeds). Owing it to all servers at each map change would cost a ping for each active disk and server.
The seeds' check for garbage does not count a write in doubt in the top layer as hiding anything.

Above a lower layer, scattered tombstones do not merge. Each costs 168 bytes, as an extent of data does.
