# QOS-27: disks with overlapping requests missed their reservations

Found by a developer's comparison of `scenarios/storm.toml` with 88abd4d (model-labelled). Two causes are fixed, both regressions from
[VM-3](VM-3-resent-write.md). The storm itself is still worse than at 88abd4d.

## Fixed: no node held back the surplus

- **Cause:** `HeadroomMeter` did not see the requests that wait for overlapping ones. A full queue seemed to have free slots, so its disk sent no signal.
- **Fix:** They count towards the depth, and their mean is deducted from the depth that can absorb latency.
- **Test:** `SlowQosOverlap`, `HeadroomMeterTest.BlockedRequestsFillTheQueueButAbsorbNoLatency`.
- **Cost:** Less surplus beside such disks. In `server-network/d16/r89`, utilization is 86.5%, and was 94.1% at 88abd4d.

The table has the percentage of windows met. The simulator's cases ran at seed 1, with `zipf_exponent=0.9` for the groups `paced` and `closed`.
They reserve a share of what each build reaches, which is up to 14% less than at 88abd4d. The last row is `scenarios/cpu/servers.toml` with
`zipf=1.0` for both reserved disks and `group.settlement.reservation=3000`.

| Case | 88abd4d | Before | After |
| --- | --- | --- | --- |
| `server-network/d16/r20/alive` | 100 | 54.7 | 100 |
| `server-network/d16/r89/alive` | 100 | 17.2 | 100 |
| `host-cpu/d16/r89/alive` | 100 | 80.3 | 100 |
| `device/d16/r89/alive` | 89.8 | 81.3 | 99.4 |
| `server-cpu/d16/r89/alive` | 98.4 | 15.9 | 43.6 |
| running processes, in turn | 100, 100, 100 | 67.2, 66.9, 69.5 | 100, 100, 99.7 |

## Fixed: misses without an event

- **Cause:** `UnmetDetector` saw a request only after its wait for overlapping ones.
- **Fix:** A blocked read or write counts from its arrival, unless its client does not read its replies.
- **Test:** `OverlapUnmetAgreement`. Without the fix, 2 of 54 seeds failed, and with it none of 59. A change of timing moves the bug to other seeds.
- **Limits:** Neither meter sees a wait in vhost-user's own order, which comes before `Client::submit_to_backend`. That was not tested.

## Open: machines that are short of CPU time

In `server-cpu/d16/r89/alive` above, the surplus is now as low as at 88abd4d (584 against 547 units/s), so rate control has nothing left to take.
`SlowQosOverlapLimit` is the expected failure. At an exponent of 0.6, that of the storm, all three builds meet every window, but the surplus falls from about
1,900 units/s at 88abd4d to 800 to 1,100. [Scenario runs](scenario-runs.md#the-fixes-of-021-against-88abd4d) has the storm.

The probable cause is the latency that the order and the sync mark add, which uses up the margin of a queue of 16. No run isolated either, and both protect
data. The storm is worse on tmpfs too, so the disk is not the only cause. The overdue rate of 63baa67 was not isolated either.
