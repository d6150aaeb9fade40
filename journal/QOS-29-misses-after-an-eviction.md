# QOS-29: windows miss after the eviction of a slow server

Found by a developer's [scenario runs](scenario-runs.md#the-fixes-of-021-against-88abd4d) (model-labelled). One cause is fixed.

`scenarios/qos/slow-server.toml` ran on 14 cores and tmpfs, with the builds in turn. Values are the percentage of windows met outside the exemption.

| Variation | 88abd4d | 0.2.1 |
| --- | --- | --- |
| none | 100, 100 | 84.2, 89.7 |
| `cluster.hosts=6` | 100 | 98.8, 97.1 |
| a later build | | 90.0, 93.3 |
| that build without the critical rate of overdue requests | | 99.9, 80.2, 91.4 |

- **Symptom:** The worst window usually starts just after the exemption, around the end of the rebuild.
- **Cause:** At each completion, a host took the deadline lag from the latest reply of the fragment's servers. A backup's fragment completes seconds after
  its server's eviction, and so renewed that server's last lag. A build that logged this showed a lag of 1.8 s from a reply that was 2 to 5.8 s old. Each time, every
  reservation clock of that host ran at 55% for up to 0.5 s. 88abd4d has the same code, and met 85.7% in one of two later runs on 8 cores.
- **Fix:** Only a reply of the last 250 ms reports a lag.
- **Test:** `DeadlineLagTest`, which fails without the fix, and `rates/slow_server_scenario_misses_windows.sh`.
- **Cost:** None known.
