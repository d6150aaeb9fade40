# Format 2 as the default, and the conversion of existing stores

## Problem

Format 1 takes memory and start time in proportion to the data (GROW-7). Format 2 existed behind a setting, for new pools only, because its writes had been
0.80 to 0.99 of format 1's on a noisy machine, and because no full or large store had been converted.

## The default

`benchmarks/compare.py` at bc572bc4, with 4 servers on 16 cores of an idle machine, tmpfs and TLS. Each figure is format 2 over format 1, from two alternating runs of 2 s.

| Three repetitions | Requests/s | CPU time, all roles | p99 |
| --- | --- | --- | --- |
| random 8 KiB writes | 0.92, 0.96, 0.95 | 1.13, 1.06, 1.16 | 1.07, 1.06, 1.02 |
| Zipf writes | 1.00, 1.04, 0.99 | 1.01, 1.03, 1.07 | 1.07, 1.08, 1.02 |
| random reads | 1.04, 0.96, 0.99 | 0.98, 1.10, 1.03 | 0.97, 1.04, 1.04 |

That is within the goal of 10%, so the setting is gone. It would have saved 4 to 8% of the writes, at the price of an unbounded memory and start.

A profile of a server's logic thread showed 23% more time than in format 1, in no single place: the search of a leaf took a sixth of the difference, flushes and merges a quarter,
the reverse memtable and the pins about a sixth each. A sorted batch for the reverse memtable, pooled pins and prefetches were estimated at 1% of the thread each, and not built.

## What the default found

| Test | Cause | Change |
| --- | --- | --- |
| `SlowTenthOfThePool`, with long pauses: windows at 99.7% | The devices are 93% busy. Merges read leaves that the cache had, and the capacity does not deduct maintenance. | A merge takes cached nodes. The test failed without that and passed with it, on one build each. |
| `SlowCheckpointStallTest`, after that change: a wait of 1,283 units, against a bound of 1,039 | A full store flushes often, and the merge of the newest runs always went first. An older merge starved, with 28 runs and its reserve. | Every other step goes to the oldest merge: 347 units. |
| Tests that fill a small memory with extents or tombstones | Format 2 takes no memory for them. | They keep format 1. |

A first attempt to select format 1 in those fixtures replaced the whole `ServerConfig`, and with it the simulator's device model. One test then ran for minutes.

## The conversion

It was already a checkpoint that a crash only restarts. Reading it for a large, full store showed five faults.

| Fault | Change |
| --- | --- |
| It dropped the page counts at its start, and had no reverse tree until its end. Nothing could reuse a page or compact, so writes would wait once 2% of the device was written. | The counts stay until the flush ends. Compaction scans the frozen memtable and the new reverse memtable. |
| It was background work, while the new memtables and the log grew without a bound. | It is urgent, which takes only from the surplus. |
| The cache could take 25% of the memory beside a frozen memtable of 70%. | The cache gets what that memtable leaves. |
| The next start would replay all of the log since the conversion's start. | A second checkpoint follows. |
| One step inserted 4,096 entries into large leaves, and the last one freed the whole index. | 1,024 entries into small leaves, and [gradual frees](checkpoint-steps.md). |

`flowdisk-store-benchmark --convert` with 26 million extents took 20 s on a busy machine, beside 16,000 overwrites a second instead of 40,000. No round of 64 writes took over 12 ms of CPU time.
The heap grew from 663 to 1,163 MiB, because the cache of 512 MiB fills before the old index is freed. That run had no memory limit.

## Reservations in a full pool

`SlowFilledPool` has four servers that are 90% full and 80% reserved, with writes only.

| Devices; writes | Without a conversion | With it |
| --- | --- | --- |
| 256 MiB; 8 KiB | every window | every window |
| 96 MiB; 4 KiB | down to 98.4% | down to 95.8% |

The second row was the first version of the test. Such a store keeps one segment of 512 KiB ahead of its compaction, which is 40 ms of writes. The conversion also reserves 96 bytes per extent
instead of 61 while its first batch of reverse entries is the whole index, which holds up to 524,288 extents. It stays as the expected failure GROW-8.

## Typed records

Revocations and migration epochs now have record types, and the store translates 0.2.1's fences in `revocation_records.cc`. No caller sees a fence that is not a session.
The old form does not say which of two fences is the disk and which its migration epoch. So both become revocations, and a disk that migrated before the upgrade keeps one unused record.

Disputes remain tombstones of a resident group. They are ranges that later writes split and replace, so a record type would need a second copy of the index's logic.
The extension records for release 0.1.0 also remain, because 0.2.1 reads only that form.
