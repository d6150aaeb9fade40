# Pins: a server on an index that is not in memory

## Problem

Every rule of the server reads the index and mutates the store in one step of the event loop: compare the versions, then put. With
the index on the device, a lookup can need a read.

## Options

| Option | Result |
| --- | --- |
| Make every store call asynchronous | Not built. Each merge of a write would need a lock on its range, and each of about 30 call sites a new proof. |
| Load first, in a job of its own, and then queue the request with its pin | Not built. A miss waits in the queue twice and passes the network budget twice, and every queued request holds a pin: up to 2,048 per connection. |
| Load inside the request's job | Built. The device's window bounds the pins, and the miss has the request's deadline and class. |

A pin is a prefix that the store chooses, and no lock. The old logic runs unchanged under it, in one step.

## The new gaps

| Caller | Gap | Why it is safe |
| --- | --- | --- |
| a host's request | between the start of its job and the load | The session, group epoch and connection are checked again after the load. Versions order the writes, as they do in the queue. |
| a trim or block status | between its steps, one job per pin | Each step is admitted and checked as a request. A trim that stops halfway is in doubt and has no reply, as after a crash. Only the last step waits for durability, because the log is ordered. |
| a source's scan or fetch | before the listing | The group epoch is checked after the load, in the step that lists. |
| a merged read, a replacement of doubts | between the remote lists and the local one | The same as a late reply. |
| the end of a merge's disputes | the ranges are checked one by one | A dispute that has ended does not reopen within one group epoch and process. |

A trim in one job would have held the device's window for as many loads as its range needs, and the watchdog takes a job of 1.1 s for a
stuck device.

## What no longer scans

`has_extents` comes from counters. The search for hidden and torn writes visits only the extents in doubt, which stay in memory. The
dispute ledger is in a resident group. The merge of tombstones looks only at cached neighbors, which the trim's own load has just read.
The scrubber and the orphan scan go pin by pin, in the scrub class.

## Charging

The cost of a miss is known only after the load. It is then charged to the job's flow and class, and passed through the device model. At
first no miss counted as progress of the capacity estimator, so that the capacity would be what clients can get. But then one tenant with
cold block status requests lowers the measured capacity of a saturated server tenfold, and with it admission and the device's window. Now the
misses of surplus jobs are progress, because their flow pays. Only those of due jobs lower the capacity. For the same reason only the first
step of a trim or block status has the request's deadline.

## Test

`SlowIndexStore` wraps the store in half of the seeds. Pins miss at a rate drawn per seed, half of them end at a random sector of an
extent, loads take up to 13 ms and complete out of order, and an access without a pin aborts.

## Reservations beside the index

Six devices of 4,000 units/s, twelve reserved disks and a storm of 24 others. No window was missed in any of these.

| Case | Reserved share | Utilization by requests |
| --- | --- | --- |
| 95% writes, seven merges on one server in 10 s | 89% | 95% |
| one server starts with an empty cache | 89% | 94% |
| a disk of 900,000 extents is deleted | 89% | 97% |
| a cache of 64 KiB, so that nearly every request misses | 44.5% | 54% |

The last case has half the reservations, because a miss costs as much as the request. Admission does not foresee that: the probes measure
the bare device, and the capacity falls only once due misses saturate it. Reserved disks whose index is far larger than the cache can
therefore be admitted at up to twice what the devices deliver.

## On the server of 0.2.1

The sections above describe b3f019b. The later server has more readers of the index, and it must keep its behavior in format 1. The charging of misses
is not ported yet: a load takes the time of its job, but no units.

**Pins of format 1 are unbounded.** A bounded pin has to count its extents, which doubles the work of a scan and splits a trim into jobs. An unbounded one is a reference count.
But the migration copies each pinned range, which would be a whole group for each running synchronization. So pins become bounded once the migration is permitted, and it waits for the older ones.

| Reader | With pins |
| --- | --- |
| `adds_extents`, which looked one sector beyond a write | A wider pin would defeat the filters, and whether it is needed is known only after the load. The store now counts the entries that the range splits. An aligned overwrite inside a longer write adds no entry, and now passes as a replacement. |
| the version floor of the tombstone merge, which scanned a whole disk in a group | Each partition stores a version that none of its tombstones exceeds. It does not fall when a tombstone is overwritten, which only merges less. |
| the sweep, which went back one extent between batches | It starts at the last extent of the previous batch. If that pin reaches no further, because the next leaf is not cached, it starts at the previous end. |
| offers after a rollback, the redundancy check, the end of disputes | `check_pinned_parts` walks their ranges. An offer checks the group epoch again for each part. |
| the planner's synchronous question whether a dispute is open | "Open" while the index is read. That only delays a map change, or gives a merge arbiters that it soon releases. |

Seeds from 1,000,000,000 on run format 2. 60% of them have `SlowIndexStore`, and 80% a cache of 1 to 64 KiB.

Two faults of format 2 came from these tests:

- **Seed 1000003107:** three unreadable pages stopped a server, although the parity should replace any four in a row. The parity pages of a run's last stripe started at column 0,
  so unless its page count was a multiple of four, a column's last page lay within three pages of its parity. The unit test had damaged only data pages. Each parity page now has a position of its own column.
- **Tombstones were not merged.** With `FLOWDISK_TEST_SECOND_FORMAT=1`, 244 of 254 directed tests of the store's users passed. Nine of the others read the index without a pin, or assume format 1 in their set-up.
  In the last, a trim's merge saw only cached neighbors, and nothing asked for a sweep: 4,096 trims left 4,096 tombstones, 7.9% of a small store. A group with new tombstones is now swept once
  they take 1% of the capacity. Sweeping after every such trim was not built: it would read the group's whole index continuously.
