# SPACE-3: the index exhausted the memory

Found by an independent test of the admitted losses (model-labelled).

- **Symptom and cause:** Random writes of 512 B ended the servers with `bad_alloc`, and again at each start. Only the device's bytes counted as usage.
- **Fix:** The usage is the larger of the device's share and the index's share of its memory, so the data limit, the rebuild reserve and the balancer
  cover both. The limit comes from the machine, the cgroup and the resource limits. Overwrites that add an extent stop at 111%, and such trims at
  120%.
- **Test:** `SlowIndexMemory.TheIndexKeepsMemoryForARebuild`, `SlowFullIndex.*`, `StorageTest.TheLowestCgroupLimitBoundsTheMemory`. A real cgroup was not tested.
- **Cost:** A server with little memory refuses new data before its device is full, and requests that split extents can wait (SPACE-8). One hash
  lookup per index update, not measured.

## Thread stacks

The reproduction failed again after the index had been replaced, so the suspect was its estimate of 32 bytes per extent. But the servers ended at 35% of the capacity.
`VmData` grew in steps of 8 MiB: I/O threads start under load, after the budget is computed, and `RLIMIT_DATA` counts their whole stacks. The script's first load had usually started most of them.

| Limit set before the first load (`--idle`) | Servers that ended with `bad_alloc` |
| --- | --- |
| 0.2.1 | 3 of 3, in one run |
| stacks of 8 MiB | 5 of 6, in two runs |
| stacks of 1 MiB (chosen) | 0 of 6, in two runs |

A cgroup counts only the touched pages, and was not affected. `test_server_memory.py` checks the stacks.

The estimate was too low for another reason. It omitted the totals of each disk in each group, which format 1 has kept since it shares the code of format 2.
With 128,000 of those and 4.2 million extents, it was 148 MiB of a heap of about 200 MiB. It now includes them, which gives 182 MiB.
