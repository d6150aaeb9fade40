# QOS-29: windows miss after the eviction of a slow server

Found by a developer's [scenario runs](scenario-runs.md#the-fixes-of-021-against-88abd4d) (model-labelled). Open, and a regression.

`scenarios/qos/slow-server.toml` ran on 14 cores and tmpfs, with the builds in turn. Values are the percentage of windows met outside the exemption.

| Variation | 88abd4d | 0.2.1 |
| --- | --- | --- |
| none | 100, 100 | 84.2, 89.7 |
| `cluster.hosts=6` | 100 | 98.8, 97.1 |
| a later build | | 90.0, 93.3 |
| that build without the critical rate of overdue requests | | 99.9, 80.2, 91.4 |

- **Symptom:** The worst window usually starts just after the exemption, around the end of the rebuild.
- **Cause:** Not traced. Disabling the critical rate of [QOS-3](QOS-3-overdue-requests-beyond-the-surplus.md) did not remove it. Not isolated: the sync mark,
  and the order of overlapping requests, which these disks often have in their 2 MiB.
- **Test:** `rates/slow_server_scenario_misses_windows.sh`, an expected failure. No simulator test shows it.
