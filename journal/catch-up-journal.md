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

## The port from b3f019b

The sections above describe that commit. These parts differ now.

- That commit moved the comparison into a new class, with the rules of its time. Here `GroupSync` only got a key range, and `CatchUp` chooses the ranges, so the rollback repair,
  `needs_tombstones` and accepted losses are unchanged. They need no journal rule: a source that was rolled back, or that continued after a loss, has restarted or been incomplete, and so has no journal.
- A group without extents has no cursor. At first it kept one, 168 bytes, after a purge and even after its server had left it (SPACE-38).
- A copy from before an accepted loss is dropped with its cursor.
- Every server asked each partner for cursors once a second. With 192 servers that is about 5,800 requests a second in an idle pool (computed). A group now gets four requests after a change or a new map, and then none.
- A journal starts only while the partner is complete, because nobody else can get a cursor into it.
- Not ported: the background comparison of complete copies, which copied data into holes that an accepted loss must keep, and the parallel pages of one group's rebuild.

In the simulator, with about 100,000 extents per server, a comparison of every page needs about 200 scans (computed). A return after a crash and a complete rebuild took 18, and one after a quick restart 6.

A wrong guess: the reply to a request for changes first had no `end`, as the last range implies it. The tests' filter that blocks a backfill matches that field, so it let the list through, and the counterexample for
`kStoreCursorWhileComplete` stopped failing.
