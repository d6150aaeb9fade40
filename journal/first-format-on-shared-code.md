# Format 1 on the code of format 2

## Problem

The store of b3f019b runs format 1 as "format 2 with a memtable that is never flushed". Its test fixture migrates each new store. After the port,
the store's unit tests therefore covered format 2, while every server ran format 1. Only the crash model and four tests had format 1.

CTest now runs the tests that apply to both formats twice (`store.format1.*`). One failed at once.

## The page survey stalled writes

`SlowCheckpointStallTest` measures the longest wait of a write at 87% of the capacity, in units of maintenance. Its bound is 783.

| Free pages come from | Format 1 | Format 2 |
| --- | --- | --- |
| reference counts (0.2.1) | 527 | |
| surveys, as ported | 1,222 | passes |
| surveys whose empty searches take no step | 916 | 138 |
| reference counts in format 1, and those surveys in format 2 (chosen) | passes | 138 |

A survey of format 1 has no reverse tree, so it scanned the whole memtable, in steps that go before checkpoints and compaction. 2,461 of 6,196 steps were urgent surveys,
and with 512 B extents they found almost no page. The first guess was that the empty searches were the whole cause. The counts cost 4 bits per occupied page, as in 0.2.1, and the migration drops them.

## The other changes of the port

| Change | Review |
| --- | --- |
| `confirm_writes` | It reads only entries in doubt, which stay in the memtable, and it keeps the layer. |
| Compaction around damage estimated the free pages | Format 1 counts them exactly again. |
| An enlarged device | The superblocks have the new segment count before the first commit. 0.2.1 opens the result (`test_devices.py`). |
| Two fixtures use the default cache and nodes | Their bounds count maintenance units, which a cache of 8 KiB inflates. Format 1 ignores those options, so it has the tests of 0.2.1. |
| The tombstone count included dropped disks until their collection | The live bytes did not, so `tombstone_bytes` could wrap around. The count is now part of each partition's totals. |
