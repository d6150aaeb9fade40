# Recoverable deletion, and who changed a disk

## Problem

`disk delete` of the wrong name destroyed a disk within a second. The only record was a line in the log of whichever manager
led, without the disk's identifier. Only the options in bold were built.

## Keeping the data

Servers drop a disk's data when they see its revocation. Deletion now moves the record to another key and delays that revocation, so
servers did not change. A flag in the record would have kept the name taken, and every reader of the catalog would have had to test it.

| After a metadata restore, the backup's deleted disks | Drawback |
| --- | --- |
| stay deleted | One may have been recovered since. Its expiry would destroy a disk in use. |
| stay deleted, and never expire | A purge by hand needs the checks that orphans already have: a disconnected host may be using it. |
| **become orphans** | They lose their names, which the events still have. |

## When the pool needs the space

No manager knows how many bytes a disk has. Asking the servers means a scan of their indexes. The leader instead purges the
oldest disk, waits 5 s for the servers' reports, and doubles the batch while a server is still nearly full and the used bytes do not fall.
One disk per round would take 14 hours for 10,000 small disks. Doubling purges at most twice the number that was needed.

The threshold is the 90% at which status already calls a server nearly full. At 80%, the alert's, a pool that normally runs
there would have no recovery at all. Purging only on `ENOSPC` would show guests an error that deleted data had caused.

## Events

An event that is written after its change is lost if the leader dies in between, which is when it matters. It is in the change's
own transaction, and gets its sequence number at the commit, so a reader that pages with `after` misses none. A
transaction therefore holds about 42 new disks instead of 125.

With one limit for all events, a bulk creation of 12,000 disks would erase every missed reservation, and a bad hour of misses would erase
who deleted a disk. Each kind has its own limit in one sequence. Both old releases skip the types that they do not know.
