# A catch-up that follows the missed writes

## Problem

A returning server compared the digest of every page of 512 extents with its partner: one round trip per page, and with the index on
the device a read of both indexes. That is 195,000 pages for 100 million extents, after every restart, while the group has one complete
copy.

## Options

| Option | Result |
| --- | --- |
| Incremental digests of key buckets | Not built. With fixed memory, a bucket grows with the data, and each missed write costs a whole bucket. Equal digests also prove too little: complete members omit and merge tombstones, and collect layers, at different times, so their digests differ for good. |
| A cursor by version, with the highest version in each index node | Not built. It needs a cursor for each disk in each group. A disk's watermark is none: it also arrives while the server is evicted, or before the session has fenced this group. Erasures have no version. |
| A cursor by map epoch, which the store's label already has | Not built. The source may adopt an epoch long after the member has logged it, so writes between the two fall on the wrong side. The epoch also advances only every 15 s. |
| The source remembers the member's durable position | Not built. A position does not identify an image: after a rollback and a second restore, an image of the abandoned history has a higher one. |
| The source keeps a journal of changed ranges, and the member stores a cursor in its own log | Built. It needs nothing from the index's format. |

## Why it is as safe as the full comparison

The same comparison runs, on fewer ranges. So only the choice of ranges needs an argument.

1. A segment starts with the source's ranges in doubt, and gets every later change. Outside them, the source has only writes that were
   acknowledged before the segment started. Without the ranges in doubt, a write that waits for the member is missed: once the member is
   evicted, its retry is a duplicate at the source and changes nothing.
2. The member accepts a cursor only while both are complete in one group epoch, so it has those writes. Its log is ordered, so every image
   with the cursor has them too. A rollback of any age, detected or not, rolls the cursor back with the data.
3. What the member has beyond the source is in doubt there, torn writes included. It compares those ranges too. The replacement of
   superseded writes that runs beside a catch-up is not enough, because the promotion does not wait for it.
4. A source that stops being complete drops its journal. It could otherwise hold a write that was acknowledged without both of them.
5. A server that drops a group drops the cursor first, and a salvage of a damaged index drops all of them. The first salvage kept
   them, and so would have been promoted without the keys that it had lost. Whatever else removes acknowledged writes must do the same.

The first three are `SafetyRule`s, each with a counterexample that fails without it.

The full comparison also repaired a member's lost extents before its promotion. The repair queue now does that alone, at the same time.

## Bounds

The journal is in memory. A stored cursor frees the segments before it, so a healthy group keeps about four seconds. Beyond 262,144 ranges
in a group, or 1,048,576 in a server, the largest journal is dropped. Coarser ranges were considered instead. But a group of a full
7.68 TB drive has about 30,000 pages, so by then the missed writes cost several times the full comparison.

A source that has restarted has no journal, and neither has a substitute or a merge. After a power loss of the whole pool, the members
therefore compare everything, while merged reads serve the hosts. Log replay could refill a journal, but only the part since the last
checkpoint, and that need not reach back to a cursor.

## Wrong guesses

- At first every home server preferred the other home server as its source. That changed the source of planned moves too, and the
  counterexample for `kCopyInDoubt` stopped failing. Only a member with a cursor has that preference now.
- Cursors were first requested once a second only. A rolling restart stops the next server as soon as the previous one is complete, within
  that second, so a promotion now starts the journal and the request at once.

## The background comparison

A bug or a silent fault could now leave a difference that no catch-up sees. Each complete member therefore compares its pages with another
one, once per scrub period. It copies only confirmed, newer versions over confirmed ones, and ignores tombstones over holes and the layers
that may be collected. A demotion on a difference was rejected: a false alarm would reduce redundancy.

## Rebuild speed

With 48 groups on four servers, a rebuild ran at 87 to 93% of the devices' limit from the start. But in a large pool a substitute gets one
group, and a group copied 64 units at a time. With devices of 80,000 units/s whose commits take 1.6 ms, that was 24%. A page now hands the
keys behind it to the next one as soon as its end is known, and a server's 1,024 units in flight are shared among its running groups.

| One group, in the simulator | 4 KiB, scattered | 4 KiB, adjacent | Sequential |
| --- | --- | --- | --- |
| 64 units at a time | 24% | 24% | 25% |
| eight pages of 64 units each | 91% | 91% | 79% |
| the pages share the units, so the last one does not run alone at 64 | 94% | 91% | 83% |
| the larger window only once the surplus connection is open; over 2.5 s | 91% | 87% | 79.9% |
| the same, after its first 0.4 s | 97% | 94% | 86% |

Without the fourth step, the first 8 MiB were requested on the connections of the heartbeats, which a test of the traffic classes showed.
The sequential test was then given three times the data, so that the fixed 0.3 s weigh less.
