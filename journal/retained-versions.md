# Retained versions, and the damaged last commit

## Problem

Two faults cost data although only one copy was damaged.

- A write that reached one server replaced the acknowledged version there. Each version then had one copy. 107,100 seeds had excused
  1,273 failed reads of this kind (`simulator-findings.md`).
- Recovery discarded a last commit that failed a checksum, as a torn write. After a power loss, one flipped bit and a partner that
  started 6 s later, reads returned the previous contents with health `ok`. The injector had spared that commit.

## The starting design, against counterexamples

It had a base and one pending version per sector. Hosts would delay overlapping writes, and a repair would name the version that it copied.

| Counterexample | Consequence |
| --- | --- |
| An old host sends X and Y for one sector together, and both are in doubt on A. The acknowledged version is X or the one before. | Two versions are too few until every host is upgraded. |
| Two owners' repairs reach only A. | A must know what each one copied, so reads and writes need a version field. The fixed I/O bodies have no room. |
| Both servers tear the same write in one power loss. | "Fall back when a member lacks it" never holds: both have it, lost. |
| A tears a write, and B's device is destroyed. | No member can answer, so one lost device would cost the sector. |
| The torn block is a compaction move. | Applying the commit loses a block whose old copy is intact. |
| The flipped bit is in the commit's header or records. | Nothing says which sectors are pending. |

The first two go away if a server keeps *every* version that a write in doubt replaces, and stores a late older write beneath the newer
one. That needs no change to hosts or to the I/O messages, so old hosts are protected too, and a hot sector is not limited to one write
per round trip. The watermark already says when the versions may go. This was built.

## Using the versions

Repair by version needed no new rule: any server's copy of a version, current or retained, is the same data.

A lost write that was never acknowledged is *undone*: the result is the holder's state in a run in which that message was lost. Nobody
has read the write, because reads wait for overlapping writes and a new owner rewrites first. This replaced the comparison of checksums
in `lost-writes-in-doubt.md`. It needs a history without gaps, which each of these would break:

| Gap | Rule |
| --- | --- |
| The entry was written by an earlier release, or the store dropped its history. | `has_history` is clear, and the undo stops there. |
| A backfilling member gets a host's write before it has copied the version beneath. | Synchronization stores the source's version beneath a newer one. |
| A returning member has an old write that no client saw, beneath a new one. | Synchronization removes it, as it would if it were current. |
| Source and backfilling member have the same torn write, so their digests are equal. | A torn extent changes the member's digest. Without that, the member undid the write to "never written". |

Moving the whole decision to the holder would have left one resolver. But in an unchanged group epoch, with its host dead and no new
owner, the write may still arrive at the partner, and the rebuild would wait for an owner. So the member decides for its own copy. The
holder decides only for torn writes, because its restart has changed the epoch.

## The last commit

No store can tell a torn last commit from a damaged one, so the question is what waits for the partner.

| Option | Verdict |
| --- | --- |
| Every store whose log has no seal | Any power loss under load, plus one server that does not start, would stop every disk. |
| The groups that a failed commit names | Nearly the same: a commit under load names many groups, and every disk uses every group. |
| The sectors of the failed blocks | Built. The next owner's repair used to hold up its whole group, and now holds up only the ranges in doubt. |

A torn copy counts as evidence that the write was never acknowledged. That handles two torn copies, and a torn copy beside a destroyed one.
The price: if the last commit is really damaged *and* the other copy is lost, the sector returns to its previous contents instead of `EIO`.

For the header and the records:

| Option | Verdict |
| --- | --- |
| Correct one bit with the CRC | Fixes the reproduction and not its kind. |
| A second copy in another page | 4 KiB more for each commit: a third more at depth 1. |
| A flag in the map, and a merge from all witnesses | A new member state and synchronization mode, which old servers would ignore. |
| Parity in the first page's padding | Built. It is free up to 2,000 bytes of records, about 20 writes, and takes one page beyond that. |

An unreadable first page takes its parity with it, but it is at least detected. That store now waits until every group has another
complete copy, and rejoins as outdated. A first page that is silently replaced as a whole still looks like a write that never happened.

Not built: a server's saved map could show that a former member had left before the torn write, and need not be asked.

## Format

A new record type would make earlier releases refuse the store. Two existing types have forms without effect, a watermark of 0 and a label
chunk that never completes, and they carry the new records. Ordinary writes need none, because replay derives what they retain. An
earlier release may reuse retained blocks, so each commit starts with a marker, and a commit without one ends the history. The marker was a label
chunk at first, which would have truncated a label that spans two commits.

With the index on the device, retained versions stay in memory: the writes in flight bound them, and a checkpoint restates them. Three things
touch the index, and each has an equivalent there:

- A write looks up what it replaces. With sorted runs it need not: the older entry stays in its run, and a merge of runs keeps it while the
  newer one is in doubt. Only the versions that replace each other within the memtable need this structure.
- `update_in_doubt` changes flags in place. An entry should leave the memtable only once it is confirmed, or else with its retained versions.
- Layers add a field to the key. A retained version belongs to its own layer, and a write retains nothing of a parent layer, which it does not replace.

## Space

Refusing writes when the reserve is full can deadlock: the oldest write of a session is the one whose acknowledgment frees it. The store
drops the history of the largest disk instead, which is the previous behavior for that disk's writes in flight. At its capacity, a store still has 12.5% of
it for retained versions.

## Cost

Instructions for each random 8 KiB overwrite in `merge_extent` and `advance_watermark`, by callgrind, over 20,000 writes to 40,000 blocks on
a simulated device. Encoding the commit adds about 80 at depth 16 and 300 at depth 1.

| | d64d0fd | With retention | With early watermarks in replay |
| --- | --- | --- | --- |
| write, depth 16 | 6,450 | 9,000 | the same |
| write, depth 1 | 7,300 | 9,440 | the same |
| replay of that log, millions | 11.5 | 23.1 | 9.7 |

`flowdisk-store-benchmark` on tmpfs, 1 GiB, depth 16, three alternating runs on a loaded machine: 5.10 to 5.82 us of CPU for each overwrite before,
and 5.43 to 6.15 after. Write amplification stayed at 1.05. With 4 GiB and 4 KiB blocks, eight runs each took 4.89 to 6.49 before and 4.86 to 9.62 after.
That store's restart took 0.13 to 0.24 s of CPU before, 0.17 to 0.37 with retention, and 0.14 to 0.29 with the early watermarks.
About 750 of the added instructions are a second descent of the index, which a callback from `splice` would save.

## What the tests can find

Each part was removed in turn. The seeds are 1,000 "dense" ones, with the weights of the damage faults raised by an uncommitted patch.

| Removed | Failed seeds | Failed directed tests |
| --- | --- | --- |
| asking the witnesses about a torn write | 11 | 1 |
| parity | 4 | not run; the store's own tests cover it |
| all retention | 3 | 7 |
| the undo | 2 | 5 |
| storing beneath a newer write | 0 | 2 |
| removing a returning member's old write | 0 | 1 |
| the wait at an unreadable end of the log | 0 | 1 |
| the digest of a torn extent | 0 | 1 |

Three of the directed tests first passed without their rule: in one the next owner's repair rewrote the sector, in one the substitute copied the
write before it was damaged, and in one the wrong copy was replaced before anything read it.

At b6e5c4f, 20,000 ordinary seeds passed with no excuse for a failed read. Shortly before it, 10,000 dense ones passed, and 799 of 800 with a
full pool. In that one, an evicted server's write probe never ended beside the scrub (532d829).
With merges that serve I/O, 6,000 dense seeds and 1,200 dense ones with a full pool passed just before 571c837.

## A write that is torn on every server of a merge

One of about 5,000 seeds on a full pool (992 at a1d5275) ended with `EIO`. A power loss tore an in-doubt repair on one server of a merge, and the injector damaged the same
last commit on the other. The holder was no full copy, so the choice went by the holdings, and there the two torn copies covered every epoch and passed for an acknowledged
write. The rule that a torn copy is not durable had been applied only to a full copy's own history. It now applies to the holdings too, and the seed passes with the
version that the arbiter had retained.
