# The speed of an incremental export

## Problem

An export of 25,600 scattered blocks of 4 KiB in 4 TiB copied about 10 MiB/s. A trace of one of 3.9 s showed 0.7 s for the scan, 2.6 s for the copy, and 0.2 s for the label. `qemu-nbd` used most of the CPU time, nearly all in the kernel.

Nearly every such block has an L2 table of its own. By the format, that needs a refcount update, the table, its L1 entry, the data and the L2 entry, and QEMU orders those writes so that a crash leaves a valid file.
An export's file is temporary until its `fsync`, so that order protects nothing. The writes were not traced one by one.

## Options

| Option | Result |
| --- | --- |
| further options of `qemu-nbd` | [Four were in use already](snapshot-catalog.md#export). None removes the order. |
| extended L2 entries, with clusters of 128 KiB and subclusters of 4 KiB | 512 MiB of tables for this export (computed). |
| preallocated metadata | It costs the disk's size, and hides the backing file. |
| **write the file ourselves** | 170 lines. The ranges ascend, so data and tables are appended, and the L1 table, the refcounts and the header follow once. |

It is a format that we now write without its library. `qemu-img` still adds the label, so QEMU opens every file before it is published, and the tests run `qemu-img check` and `compare`.
The writer also omits each cluster of zeros; before, a whole chunk of up to 1 MiB had to be zero. The scan now keeps 16 block status requests in flight. The two changes were not measured apart.

## Results

| Wall time, s | `qemu-nbd` | own writer |
| --- | --- | --- |
| 3 servers and ext4, on a machine at a load average of 65; three alternating runs | 4.2, 3.6, 4.7 | 1.8, 2.2, 2.8 |
| the command's CPU time in those runs | 3.1, 2.9, 3.8 | 0.7, 0.7, 0.7 |
| `benchmarks/snapshots.py` on 16 cores with tmpfs; median of three exports in each run | 11.1, 17.4, 9.4 | 3.1 |
| the full export of 1 GiB in those runs | 5.7, 9.3, 4.5 | 2.9 |

The machine of the last two rows lost much time to its hypervisor in some runs, and two of the three runs of the new code reached the time limit of the whole benchmark before they printed anything. The quiet runs are those with 9.4 and 3.1 s.

With two servers in format 2, on tmpfs at a load average of 100, three exports took 1.8, 1.4 and 1.4 s: 0.5 to 0.9 s for the scan, and 0.6 to 0.8 s for the copy. The agent and the servers now use most of the CPU time.

The import of that chain still takes 22 to 44 s, most of it [in QEMU's block status](snapshot-catalog.md#export).
