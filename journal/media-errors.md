# Media errors

At 6332a21 every failed read stopped the server. One unreadable sector caused 141 exits in `safety/2`, and the rebuild
never ended. The simulator could not inject a read error.

## A media error is not quite a corrupt block

The first idea was to map `EIO` to a checksum mismatch. That writes a lost marker, which forgets where the block is. A
cable or a path that fails for a second would then destroy the last copy for good, and a dead device would turn all of its
data into markers. So:

- A failed read is repeated page by page. Bisection was rejected: it hits the bad sector log2(n) times, and each
  attempt can take a drive seconds.
- The error counts as a media error only if a reference page still reads. Counting consecutive errors was rejected,
  because the scrub of one damaged megabyte looks like a dead device and would bring the exit loop back.
- The entry stays. The block is lost in memory only, and every later read tries the device. Compaction gives such a
  block up only when space is low and no other victim exists.

## The log

A lost commit header hides an unknown set of mutations, so the store cannot count as a copy.

| Option | Verdict |
| --- | --- |
| Exit, and let the operator wipe | The release's behavior: an exit loop. |
| Skip the commit and rejoin as backfilling | Saves copying, but not availability. Lost drops and erasures would need their own proof. Not built. |
| Format as soon as another copy is complete | Destroys a nearly whole store while its groups have one copy. |
| Format after the rebuild, or when no substitute exists | Built, and removed in b961262: it lost data (`review-of-safety-fixes.md`). The server now retries until the operator erases the device. |

An unreadable page at the log's end is ambiguous: a power loss can tear a sector, and refusing would then stop every
server of a pool at once. Sealing at once would erase an acknowledged commit after a transient error. The server waits 10 s.

## What went wrong

- `safety/2` still left one group degraded after the first version. Its shim makes any block with the marker text
  unreadable, so each repair failed again, and no scan ever listed the extent as lost. A failing drive can do the same.
  The member now treats an extent whose fetch has failed 20 times as lost.
- The test for that found that a repair copied the in-doubt mark from a server that had missed the watermark.
- A copied marker, and any marker after a restart, waited for the scrub (7 days), while the only intact copy is dropped
  30 s after its server returns. The store now hands every marker to the repair queue.

## Destructive steps and exits in the store and the synchronization

| Step | Verifies first |
| --- | --- |
| format a blank device | 128 KiB of zeros, all of them readable (new: two unreadable superblocks read as zeros) |
| seal, superblock repair, probe writes | the store's server and pool (new) |
| erase a torn commit | a checksum mismatch; an unreadable block is no evidence (new) |
| write a lost marker | a checksum mismatch, or the compaction case above |
| replace an extent with a marker | `lost-writes-in-doubt.md` (new) |
| replace or erase a superseded extent | a complete source in the same group epoch |
| drop a group | two complete copies for 30 s. Above 80% usage, 10 s after the join (new: it was at once, before a repair could reach the only intact copy). |

| Error | Result |
| --- | --- |
| failed read: client, scrub, compaction, rebuild source, probe, one superblock, replayed data | continues (new) |
| damaged log, another pool's store | waits (new) |
| failed write or sync, a device that reads nothing | exits; the peers evict it |
| another server's store, two bad superblocks, foreign contents, a truncated device, an unknown record | exits before it joins or writes |
