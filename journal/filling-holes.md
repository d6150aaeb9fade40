# Filling the holes of a device file

## Problem

With 400 hosts, a write spent 6.5 ms in the server where a raw overwrite and `fdatasync` took 1.6 ms
(`latency-on-test-machines.md`). A new store appends its log to parts of the file that were never written.

500 interleaved `O_DIRECT` writes of 12 KiB with `RWF_DSYNC`, on a busy machine, in microseconds:

| Target range | ext4 with a journal, on a loop device: p50; mean | ext4 without a journal: p50; mean |
| --- | --- | --- |
| hole | 2,217; 3,862 | 2,242; 2,398 |
| allocated with `fallocate` | 2,554; 3,938 | 1,770; 2,303 |
| written before | 555; 1,552 | 1,687; 2,203 |

`fallocate`, which a server already ran, gains nothing: the first write to an extent still changes metadata. The benchmarks had
hidden the cost, because they write each file once and their file system has no journal.

## Options

| Option | Outcome |
| --- | --- |
| Write the whole file at the first start | Not built: an hour for a drive of 7.68 TB, and the test cluster's files would not stay sparse. |
| Let the store write zeros, through the scheduler | Not built. The store cannot see which ranges are holes, and block devices have none. |
| Write zeros below the store, ahead of its small durable writes | Kept. |

`HoleFiller` reads the holes once, at the start, and from then on tracks them itself, so it never decides from a state that a write in
flight could change. It fills one MiB at a time, up to 16 MiB ahead, and pauses nine times as long as each write took. Commits above
256 KiB start none, since a sequential fill would otherwise be written twice for no gain. Only ext4 and XFS qualify: a copy-on-write file
system allocates again on every write.

A write that outruns the filler only has the old latency.

With 400 hosts, a write's time in the server then fell from 6.5 to 2.8 ms, and a read's from 0.75 to 0.44. That was on other machines, and with polling.

The first version started at once, so an empty pool's files took 16 MiB each and a test of thin provisioning failed. The filler now waits
until durable writes have reached 8 holes.
