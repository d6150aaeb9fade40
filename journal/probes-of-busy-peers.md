# A probe of a busy peer had an idle server evicted

- **Symptom:** `SixServers.NoTenantCanHaveAServerEvicted` failed at its own seed once the larger reservation margin and the membership planner were combined.
  It failed at 2 of seeds 1 to 24, and at 1 without the margin.
- **Cause:** The evicted server had no requests. Its network probes went to the two servers whose event loops the tenant saturated, so it looked late.
  A late server probes in every round, which took 70% of its slow CPU, and a late server with a low throughput counts as too slow.
- **Fix:** A server does not probe a peer whose timers are overdue for 70% of the time, and which has twice its own load. None of seeds 1 to 48 then had an eviction.
- **Failed:** Without the comparison of loads, `KeepsBusyAndUnequalMachines*`, in which every loop is saturated, had an eviction.
  Comparing the peer's timers with the median peer's instead failed at 4 of the 48 seeds.
