# Review of the checks that changed after d64d0fd

A model-labelled review of `git diff d64d0fd 972932a --diff-filter=MD -- tests scenarios tools/sim tools/check audit`, independent of
those changes. It is from reading alone: no test was run, so it does not show whether an old check would still pass.

## Disabled

| Check | Reason, and what is no longer shown |
| --- | --- |
| `SlowQosOverload.ExtremeWriteSkew` | It passed at d64d0fd, where shedding moved hot groups. It was enabled again in cfea13b, and disabled in 1e24721. P5 does not hold for 32 reserved Zipf writers whose hottest stripes share a server. **This is a regression, and the test has no replacement as strict.** |
| `All/SlowSelfishTenant`, new | It takes half an hour, and [some combinations fail](selfish-tenants.md). Two combinations are enabled. |

## Weaker

| Check | Change | Reason, and what is no longer shown |
| --- | --- | --- |
| Device utilization in `QosPool::expect_promises`, the `qos_device`, `qos_grant` and `qos_stall` tests, and five scenario files | Stripe splits now count, and the bounds are unchanged. | The goal's definition includes splits. With unaligned requests each bound is still easier by the split load, 3 to 8 points, so a loss of that size passes. Earlier figures are not comparable. The bounds on a CPU's or link's busy time are unaffected. |
| `FailureDetection.KeepsASlowedDeviceThatIsStillFast` | removed | A device under a sixth of its peak is now evicted by design, even with the 1,500 units/s of this test. `slow_eviction_test.cc` keeps a single slow device at a quarter of its speed. |
| `FailureDetection.KeepsAServerThatIsShortOfCpuTime` | removed | `StarvedProcess` requires the opposite for the same pauses. The busiest machine that `slow_eviction_test.cc` keeps loses 38% of its time. |
| `load_shedding_test.cc`, now `slow_eviction_test.cc` | The reaction may take 6 s instead of 3, and the return 15 s instead of 8. The overload of a device at a quarter comes from eight writers instead of one. No count of unavailable groups must stay 0. | Eviction replaced shedding. After the partner's crash, P1 to P3 are checked, and P4 and P5 no longer are. |
| Failures in turn in the seeds, new | Since 9d25a3e, the next server fails only after every disk has had a reply. | The change followed a seed with a stall of 12.4 s. A limited disk waits 5 s after its host's crash, and two such waits could join. **The scenario changed and the product did not,** so that stall can still occur. These runs also replace 12% of the 520 fixed seeds' runs with mixed faults. |
| Shed groups in the seeds and in `test_upgrade.py` | removed with shedding | Only the model in `random_transitions_test.cc` produces the maps of a d64d0fd server that sheds. The upgrade tests start from 6332a21 by default. |
| `random_transitions_test.cc` | Convergence may take 5 rounds instead of 4. A group needs no full copy. | A merge has one more step, and no full copy. The new invariant, that the merged servers hold exactly the acknowledged writes, is as strong for the data. |
| `Repair.KeepsARewrittenBlockOfWhichASubstituteHasCopiedOneSector` | removed in 85669aa | Retained versions replaced the checksum comparison that it covered. It asserted only the clients' results, so it could have stayed. `retained_version_test.cc` has related cases, but no partly copied block. |
| `CrashModelTest` | An unacknowledged write may recover as lost, besides present or absent. | This is the new rule for a torn commit. Acknowledged writes are checked as before. The model drops a disk's retained versions whenever the store has dropped them all, so it accepts a needless drop. |
| `SlowPlannedCapacity.KeepsANetworkLimitUntilItIsReset` | The links have 2,000 units/s instead of 4,000, with 5 s of idle time first and 120 s more load. | A limit is now stored after two minutes. The lower rate is not explained, and this test no longer shows that a link at 40% of the device is found. |
| `UnmetReport.SlowForwarders` | The delay is on the whole network instead of the coordinators' links. | Not explained. The test no longer shows that slow coordinator links give `coordinator_capacity`, and expects that cause for a delay that is not theirs alone. |
| `UnmetReport.MissSurvivesAPowerLossOfItsHostWhileTheManagerIsDown` | One server pauses under writes, instead of all under a mixed load. | Not explained. The event's durability is still checked, but not after a pause of the whole pool. |
| `DispatcherTest.SteersReadsAwayFromAServerThatReservationsFill` | The input is an urgent backlog instead of the reserved share. | Steering no longer uses that share. The new bound is tighter, for another input. |
| `SurplusBudgetTest.ReportsAnOverloadOnlyForAQueueOfDueJobs` | The surplus has 4 s to fall instead of 1. | The floor yields with the trend of the due rate. |
| `test_libvirt_guest_survives_an_agent_restart` | replaced by `test_libvirt.py` | That file uses vhost-user-blk. No test runs a libvirt domain with an NBD socket, which the changelog says still works. |
| `test_audit_run.py` | Each connection chooses NBD or vhost-user-blk. | The run still takes 8 s, so NBD gets about half of its former requests. |

## As strict or stricter

`traffic_class_test.cc` and the other changes of `dispatcher_test.cc` (their disks now have to be greedy, with the same expectations), the
rest of `tests/unit/scheduling`, `slow_server_test.cc`, `LastCopy`, `device_queue_test.cc`, the store's `device_fault_test.cc` and
`out_of_line_test.cc`, `media_error_test.cc`, `safety_rules_test.cc`, `qos_network_test.cc`, `qos_case_test.cc`, the seeds' excuses (none is
left for a failed read), and the tests that only follow a changed API, or were removed with the function that they tested.

## State in release 0.2.1

This also covers the checks that changed between that review and 88abd4d.

| Check | State |
| --- | --- |
| `Repair.KeepsARewrittenBlockOfWhichASubstituteHasCopiedOneSector` | Restored. |
| Failures in turn (9d25a3e) | Restored: the next server fails without a wait for the disks. [LIMIT-4](LIMIT-4-repeated-waits.md) fixed the cause. The runs still avoid lasting disputes (FAIL-7). |
| The audit's exemption of a fault while groups are degraded | Removed, except after a wipe that is not yet rebuilt. Its other exemptions stay. P1 to P5 held in 222 s with 31 faults of servers and hosts (seed 5, time scale 0.7). Two disks had misses without a report, while their host was wiped; that was not traced. |
| `UnmetReport.SlowForwarders`, `MissSurvivesAPowerLoss*` | Restored as `SlowCoordinatorLinks` and `MissInAPauseOfAllServersSurvivesAPowerLossOfItsHost`. Both pass. |
| `SlowPlannedCapacity.KeepsANetworkLimitUntilItIsReset` | Its former rate is restored as `FindsALinkAtFortyPercentOfTheDevice`. It reported 40,000 instead of 16,000, and is an expected failure of QOS-6. |
| `EvictionTest` | Restored: no unavailable group, every promise after the partner's crash, and the overload by one writer. The bounds of 3 s and 8 s belonged to shedding, and stay at 6 s and 15 s. |
| `test_libvirt_guest_survives_an_agent_restart` | Restored in `test_libvirt_nbd.py`. |
| Shed groups | Replaced by `test_pool_with_shed_groups_is_upgraded_without_a_failed_request`, which starts from d64d0fd. |
| `CrashModelTest` | No pending write may recover as lost any more. A needless drop of retained versions was not looked at. |
| The five tests that passed only at their seed | They [run three seeds](QOS-12-to-16-bounds-that-depend-on-the-seed.md). |
| `ExtremeWriteSkew`, `All/SlowSelfishTenant` | They belong to QOS-9 and QOS-3. |
| The seeds' excuse for a rollback | Narrower: see [STALE-1](STALE-1-recent-image-passes.md) and [STALE-13](STALE-13-restored-write-replaces-zeros.md). |
| `KeepsASlowedDeviceThatIsStillFast`, `KeepsAServerThatIsShortOfCpuTime`, `SteersReadsAwayFromAServerThatReservationsFill` | Not restored. They require the opposite of the documented eviction and steering, and check no promise. |
| `ReportsAnOverloadOnlyForAQueueOfDueJobs`, the rounds of `random_transitions_test.cc`, the device queue's warm-up | Not restored. They follow internal steps and time constants. |
| `ATrimThatReachedOneMemberDoesNotDelayARestart` | Not restored. The repair runs in the background, and `ReadsOfATrimInDoubtWaitForItsRepair` checks what a client sees. |
| The seeds' other excuses; the tolerances of the checker, the scenarios, `DetectorAgreement` and the overload tests; end-to-end tests without stall bounds; `SlowQosTooSlowMachine`; the skip without IPv6 | Unchanged. |
