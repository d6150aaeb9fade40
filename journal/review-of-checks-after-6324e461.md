# Review of the checks that changed after 6324e461

Model-labelled, by a model that wrote none of the changes. It covers every modified file under `tests/`, `scenarios/`, `tools/sim/`, `tools/check/` and `tools/load/`, and `docs/promises.md`, from 6324e461 to 0a21c00d.
A verdict is from reading, unless it names a run. The runs used a build of 20f6357a.

## Weaker

| Check | Change | Was the old one wrong? | Edit that restores it |
| --- | --- | --- | --- |
| `MembershipPlanner.IgnoresIndexesOutsideTheMap` | f3a7d159 deleted it without a reason or a successor. | No. It still passes (1 run). | Add it again. |
| `ManyLeaves.EndWhereTheOthersWouldLackTheCapacity` | After a failure, e680fe74 lowered its bound from over 8 servers' shares to over 7, which fails only if all five slow servers leave wholly. The expected failure cites QOS-60, whose row describes another problem. | No. The load needs 8.84, and processes show [the same overshoot](slow-third.md#the-limit-by-capacity). All three seeds keep over 8 again (1 run), without a fix. | Assert over 8. Make 8.84 the expected failure of a bug with its own row. |
| Promise A11 | "Are out" became "may be out". The cap of two machines or a tenth is gone, so up to 75% of the groups have one complete copy, instead of 19%, or 36% with trials. The new condition, that the others can carry the reservations, does not hold at a load's onset. | No. The limit was raised by design, but the promise is weaker for it. | The old row, with a cap on the machines that serve no quarter. Otherwise restore "are out", promise a complete copy for every group, and list both the change and the overshoot. |
| `LatencyComparisonTest.AQueueAtThePeersLoad*` | 60 ms with timers late for 45% is no longer harmless. The test has only 0 and 70%, so a boundary of 1% would pass. That guards A12, and `TenantEviction` has too few machines for this rule. | It tested a removed threshold, and the new one got no assertion. | Assert that 24% is harmless and 26% is slow. Both hold at 60 ms (1 run). |

## New, with a loose bound

`SlowThird.*` requires 85% of the windows at seed 3, where the product meets 92% and 6324e461 met 56% ([the author's runs](slow-third.md#what-each-change-gains)). The limit by capacity alone met 88%, so the test can pass without the requests by latency. 89% would allow for the stated variation.
It accepts one `host_stalled` event for each disk of the slow host. A third of those disks' events name a server instead, and no expected failure says so.

## As strict or stricter

| Check | Verdict |
| --- | --- |
| `InALargePoolALateServerLeaves*` | The old "41 ms is harmless" asserted the removed floor of 100 ms, a cause of QOS-34 and QOS-55. The new test pins its limit of 40 ms from both sides. Its peers take 20 ms instead of 15; with the old ones, the limit is 32 ms (1 run). |
| `LongPausesCount*` | The same four cases, and it also checks the reason. |
| The other assertions of the two tests of late timers | All remain, at both latencies. |
| `LeaveLimit.ASlowerServerTakesAQuarter*` | It tested the removed exchange. At the limit, the earlier request now wins, however slow the later server is. |
| `LeaveLimit.ASlowServerLeavesAsMany*` | The same property at the new limit, for all seven servers. |
| `Leaves.ServersOnTrialMayLeaveAFifth*` | The fifth keeps its bound for restarts. Two new tests pin the limit of slow servers, to a quarter. |
| The fixture of `ReleasedWriteTableTest` | The old one sent invented batches after a confirmed release, and so asserted a part of ACCESS-1. The new one is the only state in which the manager still takes a batch, so the refusals are not vacuous. No assertion changed. `ConfirmedRelease.*` covers the old state, and `DetachedLog.*` the honest log after it. |
| `ReconnectionAfterFence.*` | The same cases and assertions, with the new numbering. |
| `LateServer.*`, `RepeatedLeave.*`, `SlowLeave.FollowsIrregularPausesInTime`, `RawReplay.IntoASealedLayer*` | Expected failures became assertions, with the same bounds. The rest of ACCESS-2 has a new expected failure. |
| `WriteInDoubtOnLatePartner.SurvivesASession*` | It now requires the data. Its old assertions remain for two sessions. |
| `ReplayTransfer.RefusesToAbandon*` | It requires both refusals, their reason and the data. |
| `cases.tsv` and the scripts of MOVE-36 and ACCESS-5 | Fixed variants must now pass, and each remainder has an expected failure. `--consume` left CI, where `FormerMember.*` replaces it. Its new wait of 0.2 s gives the forged draw time to act. |
| `tools/sim/qos/`, `tools/load/`, `scenarios/machines/` | Only additions. Existing cases select the same servers, and no verdict or exemption changed. |
| `SpeedComparison.ASaturatedLoopsDeviceHasAtLeast*` | Its peers have proved 40,000 units/s instead of 20,000. The old input asserted [the rule that evicted a busy machine](latency-at-equal-load.md) for its device, and is now harmless. Both assertions still depend on the tested maximum, and a new test pins the added condition from both sides. |
| `UndoneCommand.PurgeOfAnOriginLeavesASnapshotFrom*` | The old list of snapshots asserted RESTORE-64. It now requires both snapshots and their contents. |
| `scenarios/slow-third.toml` | The same load and faults. Its servers now count as machines, so the rules of large pools apply, and earlier figures are not comparable. |

## The damage in `test_server_with_a_damaged_log_changes_nothing_until_it_is_wiped`

The test failed in one of two runs of the e2e stage, because the server started normally. It zeroes the first commit, and recovery repairs that from its mirror if no later small commit has replaced it.
In 24 trials of each build, 3 stores opened, also with 0.3.0, and each of those had that commit's header in the mirror area. The test now zeroes that area too, with the same assertions.
