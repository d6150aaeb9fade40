# Zeros ahead of the log in a file that was never written

## Problem

On separate machines a healthy server took 5 to 8 ms for a write, and a starved one 55 ms even at 600 units/s. Its drive saw only 730 flushes a second, and the profile had `jbd2`.
The store was a preallocated file on ext4. The first write to such a block converts its extent, so a durable write also commits the file system's journal: more flushes, and more threads that wake each other in turn.
On a machine with stolen time, each of those wake-ups may wait for the hypervisor. Every benchmark had hidden this, because it writes the file once before it starts.

`fio --bs=64k --direct=1 --sync=dsync` on ext4 with a journal, on a loop device, one run: **1,172 us** into preallocated blocks and **281 us** in a second pass.

## Options

| Option | Result |
| --- | --- |
| Write the file in the scripts | Helps no user. |
| Write the whole file when it is created | Hours for a large one. Not built. |
| `FALLOC_FL_WRITE_ZEROES` | Needs Linux 6.17, and a drive that supports it. The test machine's answers `EOPNOTSUPP`. |
| The store pads its commits | It does not know which blocks the file system has written, and would do it on block devices too. Not built. |
| **A wrapper of the file's storage writes zeros up to 6 MiB ahead of each small durable write (kept)** | Below. |

The wrapper changes no byte that a read returns, so the store and its format are not involved:

- It initializes only chunks that `SEEK_DATA` reported as holes at the start, and that no write has touched since. A write to the chunk in progress waits for it.
- It reads the chunk first, and writes that buffer back only if it is all zeros. A file system that reports data as a hole therefore loses nothing.
- Its write is not durable. A durable one could consume the error of a flush that one of the store's writes depends on.
- Only ext4 and XFS get it. A copy-on-write file system allocates for every write anyway. XFS was not measured.

## Results

`benchmarks/experiment.sh 3` of 9121d3c8, on an idle machine: one server with a fresh file on ext4 on a loop device, and 100 synthetic hosts. Medians of three alternating runs of 1 s, without the [commit delay](commit-delay.md).

| Job | Build | Requests/s | p50; p99, us | Flushes per request | CPU us per request: server; whole machine |
| --- | --- | --- | --- | --- | --- |
| four writers at depth 1 | before | 1,893 | 2,030; 3,798 | 1.03 | 141; 728 |
| | initialized | **3,490** | **1,065**; 2,747 | 1.01 | 128; 457 |
| `share`, 62% writes | before | 12,500 | 1,910; 5,154 | 0.13 | 70; 215 |
| | initialized | 12,500 | **1,220**; 4,662 | 0.22 | 73; 222 |
| `light`, whose median is a read | before | 7,000 | 812; 3,854 | 0.23 | 98; 333 |
| | initialized | 7,000 | 692; 2,620 | 0.43 | **109**; 323 |

It saves latency, and no CPU time at a fixed rate: faster commits are smaller and more frequent. That is what the commit delay corrects.

**Its cost:** each block of the file is written twice in its first use, unless the commits exceed 256 KiB.

## A fault of the first version

An independent tester filled the file system of a store that uses only a prefix of its file. The zeros went beyond that prefix, and took the space that it leaves to others; with a sparse file, the server then ended with `ENOSPC`.
The zeros also enlarged the sparse files of a test cluster, which `test_empty_16_tib_disk_uses_no_space` found. Both have one cause, so only a fully allocated file is now initialized (`AddsNoBlockToASparseFile`).
A deployed server allocates its file at its start.

## Tests

`InitializingStorageTest` completes reads and writes in random order, fails the initialization, and reports data as a hole. `FileInitializationTest` uses the real file system.
