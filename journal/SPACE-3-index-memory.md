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

## The change journal and the spare buffers

In format 2, about one run of four still failed, [mostly on an overloaded machine](server-allocator-and-prefetch.md#why-allocators-fail-a-small-memory-limit). A quiet run peaked at 44 of 50 MiB, so the guess was a state that only overload causes: an absent partner.
jemalloc's heap profile of a server that believed in that limit, beside pauses of etcd and of a partner, showed two parts that ignored it:

| Part | In the profile | Its bound | Now |
| --- | --- | --- | --- |
| the page pool, with buffers of the capacity probe and of the index's reads | 7.6 MiB | 8 MiB | a sixteenth of the memory, if that is less |
| the change journal | 3.2 MiB after a pause of 8 s | a million ranges, about 30 MiB | half of the index's capacity, if that is less |

`--leave` stops one server before the load, so that the journals only grow. With `--idle`, it ended a server with `bad_alloc` in its one run before the change.
After it, that variant passed twice, once measured with a heap of 25 MiB instead of 31, and the other two variants passed twice each, at a load average of about 50.
One run of each of those had mapped 30 MiB more before its limit was set, and proves little. The two changes were not run apart.
That the earlier failures had an eviction is inferred: their logs were not kept. The tests are `CatchUpJournal.AMemoryLimitBoundsTheJournal` and `PagePool.ALimitBoundsItsMemory`.
A server with over about 500 MiB is unchanged. One with less compares whole groups after a shorter absence of its partner.
