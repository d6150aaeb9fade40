# SPACE-3: the index exhausted the memory

Found by an independent test of the admitted losses (model-labelled).

- **Symptom and cause:** Random writes of 512 B ended the servers with `bad_alloc`, and again at each start. Only the device's bytes counted as usage.
- **Fix:** The usage is the larger of the device's share and the index's share of its memory, so the data limit, the rebuild reserve and the balancer
  cover both. The limit comes from the machine, the cgroup and the resource limits. Overwrites that add an extent stop at 111%, and such trims at
  120%.
- **Test:** `SlowIndexMemory.TheIndexKeepsMemoryForARebuild`, `SlowFullIndex.*`, `StorageTest.TheLowestCgroupLimitBoundsTheMemory`. A real cgroup was not tested.
- **Cost:** A server with little memory refuses new data before its device is full, and requests that split extents can wait (SPACE-8). One hash
  lookup per index update, not measured.
