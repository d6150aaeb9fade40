# Store layout: log, copy-on-write, or both

## Problem

A log-structured store writes a whole batch with one durable device write. But a full one must compact, and compaction
takes device time that reservations count on. At 82% of its capacity, the first version wrote 1.76 and read 0.69 bytes
for each byte of a random 8 KiB overwrite. That meets the goal of a write amplification under 3, and still makes a write
cost 2.4 device units where admission assumes 1.

## Options

| Design | Commit | Data goes |
| --- | --- | --- |
| log | `8ecb415`, `--design log` | into the commit; greedy compaction frees segments |
| copy-on-write | `8ecb415`, `--design cow-single-sync` | to free pages (next fit); only index changes go to a journal |
| adaptive (chosen) | from `dcfa572` | into the commit while free segments are plentiful, then to unreferenced pages of old segments |

The copy-on-write store was a prototype with the benchmark's calls only. It was measured in its best case, one sync for
data and journal, although its recovery lacked the check that this needs. With two ordered syncs (`--design cow`), one
depth-1 run had a p50 of 940 us against 802.

Method: `flowdisk-store-benchmark FILE --size 512M`, 8 KiB writes, ext4 on a virtio disk, three alternating runs. "Full"
is `--data 290M` (81% of the capacity) after at least two passes of overwrites; "empty" is `--data 8M`. The 32-core machine
had a load average of 54 to 73 and a shared disk, so times are noisy. The counts repeat within 3%.

| Case | Measure | Log | Copy-on-write | Adaptive |
| --- | --- | --- | --- | --- |
| full, depth 64 | bytes written + read per byte | 1.56 + 0.50 | 1.02 + 0 | 1.03 + 0 |
| | thousand IOPS | 14.4, 15.6, 14.8 | 17.2, 25.4, 21.2 | 16.7, 22.1, 21.4 |
| | CPU per write, us | 25, 21, 21 | 16, 14, 16 | 20, 16, 16 |
| full, 75% of writes to 10% of blocks | bytes written + read per byte | 2.11 + 1.05 | 1.02 + 0 | 1.03 + 0 |
| | thousand IOPS | 11.3, 11.2, 9.5 | 19.1, 12.8, 17.1 | 15.3, 21.8, 25.4 |
| full, depth 1 | bytes written + read per byte | 2.92 + 1.30 | 1.60 + 0 | 1.60 + 0 |
| | device operations per write | 1.9 | 3 | 2 |
| | p50, us | 657, 396, 267 | 1175, 485, 672 | 495, 876, 466 |
| empty, depth 1 | device operations per write | 1 | 3 | 1 |
| | p50, us | 468, 271, 434 | 627, 987, 744 | 220, 295, 896 |
| | CPU per write, us | 103, 101, 150 | 344, 425, 354 | 59, 91, 177 |

The wrong guess was that scattered writes would make copy-on-write lose everywhere. Compaction's scattered reads take as
many device operations (0.36 per write against 0.37), and it then writes the data again.

Each pure design loses a common case, so the store uses both placements. The costs: a median write at depth 1 on a full
store is probably slower than with the pure log (two parallel writes instead of one), page reference counts take 4 bits
per page, and recovery verifies the last commit's blocks. The compactor remains for sub-page garbage.

## What failed on the way

- **Only whole pages out of line.** Partial pages stayed inline and kept every log segment alive. In the simulator, on a
  pool 80% full and 85% reserved, one unreserved disk with 512-byte alignment made the reserved disks miss 102 to 154 of
  305 windows, at 85.3% utilization. With every block out of line (`3932ea7`) they miss none, at 94.5%.
- **Restarting an interrupted checkpoint.** Each attempt stayed in the log. On a full store, the 20th crash in a row
  left no free segment. A progress record now lets the checkpoint resume.
- **A fixed credit near the capacity.** On 32 MiB devices, deep queues had more writes in flight than the reserve holds.
  They waited forever instead of failing with `ENOSPC`. The credit now shrinks with the free space (`91ed675`).
- **Trusting the random crash test alone.** Of six rules for out-of-line blocks, each removed in turn, the unit tests caught
  five. The sixth now has a directed test.
