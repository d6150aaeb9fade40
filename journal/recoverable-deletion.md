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
own transaction, and gets its sequence number at the commit, so a reader that pages with `after` misses none.

At first each event had its own key and room for one deletion, so a transaction held 42 new disks instead of 125. etcd's time follows the number of
operations and transactions, so the changes of one transaction now share one entry. Its key has the last sequence number, which keeps a leader of an
earlier release from reusing any. Three alternating runs created and attached 12,000 disks on 100 synthetic hosts, at a load average of 55 on 32 cores:

| Build | Time, s | etcd's CPU time, s | Managers' CPU time, s |
| --- | --- | --- | --- |
| d64d0fd, without events | 4.4 to 4.6 | 5.3 to 5.6 | 1.5 to 1.6 |
| a key for each event (0fb4f3e) | 10.3 to 11.2 | 14.7 to 15.0 | 3.5 to 3.9 |
| an entry for each transaction | 5.1 to 6.0 | 6.3 to 7.2 | 2.2 to 2.5 |

With one limit for all events, a bulk creation of 12,000 disks would erase every missed reservation, and a bad hour of misses would erase
who deleted a disk. Each kind has its own limit in one sequence. Both old releases skip the types that they do not know.
