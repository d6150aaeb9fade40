# Review of the tests that the fixes changed

An independent review (model-labelled) of commit 940cf46, against 88abd4d and, for the reproduction scripts, 422c626; from reading alone, with no test run.

## Weakened

Eight tests of rates passed at 88abd4d and then accepted any miss of [their bound](QOS-12-to-16-bounds-that-depend-on-the-seed.md). Those of QOS-12, QOS-13, QOS-17 and QOS-19 assert it
again. The others remain weaker than at 88abd4d. Unrelated commits move their misses between seeds, so no bound is tied to one seed: QOS-14's third went from 2.48 to 3.92 s.

| Bug | Original bound | Required at one of three seeds | Required at every seed | Worst measured |
| --- | --- | --- | --- | --- |
| QOS-14 | stall under 2.5 s | that bound | under 4.5 s | 3.9 s |
| QOS-15 | latency under 4 s | [no longer](QOS-12-to-16-bounds-that-depend-on-the-seed.md#qos-15-traced-and-not-fixed) | under 6 s | 5.2 s |
| QOS-16 | utilization of 93% | | 91% | 92.2% |
| QOS-18 | no missed window | | at most 5% of the windows, none below 95% | 2.7%, 97.6% |

The fix of [QOS-3](QOS-3-overdue-requests-beyond-the-surplus.md) later weakened `SlowQosStall.ManyBackupsInASmallSurplusThroughARebuild` ([review](#third-review)).
Misses of up to 1% of its windows, none below 98%, are the expected failure QOS-20.

## Weakened, and since restored

| Check | What it had stopped catching | Now |
| --- | --- | --- |
| The seeds' excuse for a rollback | Old data after an acknowledged trim or write-zeroes | Any later mutation ends it. It hid [STALE-13](STALE-13-restored-write-replaces-zeros.md). |
| `DiagnosisTest.DeepQueueInABusyPoolIsNoStall` | A wrong diagnosis of overlapping writes | The former workload is a second test. It failed: [VM-29](VM-29-wait-of-overlapping-writes.md). |
| `ExportTest.BoundsTheRequestCount`, `BusyConnectionDoesNotStarveALargeRequest` | Overlapping requests that escape the limits, or starve another connection | Each has a second test with one range. |
| The simulator's vhost-user client | Faults in write-zeroes without `UNMAP` | Half of them lack the flag, and half of the seeds' NBD write-zeroes have `NO_HOLE`. |
| `RetainedVersion`, `AskAboutTornWrite`, `LastCommitTest` | With the current format: two cases with a substitute, and a crash during the recovery of a damaged commit | `TornCommit`, `DamagedLastCommit` and `LastCommitTest` each have one of them. |
| The mix of the random seeds | Forced attachments, additions and drains in every fourth seed; a restore during a migration | Migrations have their own seeds, from 1,000,000. That restore is RESTORE-22, with its own test. |
| `history/disk_recorder.py` | MOVE-1 | The source writes after the switch, and a success is a violation: 52 in a run at 88abd4d, and none now. |
| `transient_media_error_beside_torn_write.py` | A loss in the resolution of a damaged write | `--flip-bit` keeps the commit, and `cases.tsv` lists it. |

## Accepted

| Check | Why it is as strict |
| --- | --- |
| `Migration.TwoActiveClients*`, `ExportIdentity.SocketsOfAMigration*` | They asserted MOVE-1. Both directions keep a reader and a writer, and `MigrationFault` tests the refusal. |
| `HostAgentTest.FencedDisk*`, `LifeCycle.StopDoesNotWaitForSpace` | They asserted the errors of MOVE-6 and VM-8. They now require no reply, and then a close or a success. |
| `SlowFencing.APausedHostCompletesNoNewRequest*` | It required the error of MOVE-6. It now requires unusable exports, and two new requests for each disk that do not succeed. |
| `LastCopy.AbandoningTheSource*`, `RetainedVersion.ReplacesATornWriteOnceItsPartnerIsAbandoned` | They asserted STALE-5. They add the refusal, and keep the other assertions. |
| `Rebuild.LeavesRoom*`, and three scripts with a drain | The drain is now refused (SPACE-9, SPACE-10). They expect that, or override it in their set-up. |
| `restore_test.cc`, `test_status.py`, `test_prometheus.py`, `reporting_test.cc`, `file_test.cc` | They asserted RESTORE-3, MOVE-9, ADMIN-16, QOS-10 and SPACE-4. The new assertions are as exact. |
| `test_etcd_bootstrap.py`, `test_manager_failover.py`, `test_operations.py`, `cluster_edits_test.cc`, `printed_steps.py` | `wait` succeeded with an etcd member down (ADMIN-3), and the steps changed (ADMIN-7, 8 and 14). The other nodes must still be ready. |
| `test_upgrade.py`, `machines_test.cc`, `machine_test.cc` | The status now also counts domains and kernels (FAIL-1). They compute the former count themselves, or follow the new text. |
| `test_devices.py`, `DamagedLog`, `MediaError`, `StoreOwner`, `RetainedVersion.AnUnreadableLastCommit*` | One lost page is now repaired (REPAIR-1), so they damage the trailer too. `LostPageTest` has the former fault. |
| `CrashModelTest`, the store's `device_fault_test.cc` and `media_error_test.cc`, `ATornMove*` | Stricter: no excuse for pending writes, no refused store, and both formats. |
| `BlockStoreTest.ConcurrentPuts*`, two scripts with `tear_block` | The sync mark adds exactly one write, and a real torn write leaves the earlier mark. |
| `ReadLease`, `WaitForLeases`, `TombstoneOverPendingWrite`, `AWriteThatOvertakesAZeroIsNoHole` | Another set-up reaches the same race. The first three must still fail without their rule. |
| `UnwritableState.SourceOfAMigration*` | It adds a wait of at most 1 s for a write that VM-3 orders. |
| `EvictionChoice` | Its fixture starts after the new delay of contested evictions, which has its own test. |
| Merged attempts in both checkers | Stricter: a resent write takes effect once (VM-3). |
| `must_precede` | It no longer orders a newer owner's write in doubt before an older owner's write, which was never promised. This applies to every run, not only to those with migrations. |
| `HolderMonitor` | A lost marker already counted as a copy. It is now read from the durable commits. |
| The simulator's sockets, `erase_metadata`, and the new faults | A connection got another machine's faults. The others only add faults, though each seed now has another schedule. |
| `test_libvirt.py`, `test_security.py`, `test_revocation.py`, `test_unread_replies.py`, `request_test.cc`, the vhost fuzzer, `map_size_test.cc`, `disk_api_test.cc`, the scripts' runner and helpers | They follow a changed API, move code, or add assertions. |

## Second review

An independent review (model-labelled) of the changes from 6ca976f to the parent of 9903099, from reading alone.

| Weaker | What it no longer catches | Why it stays so |
| --- | --- | --- |
| `UnmetAgreement`, seed 596 | An event without a miss, for one disk | QOS-25 is open, and the case is expected to fail. |
| `ExportTest.WritesZerosWithoutAHole*`, its fast-zero refusal, `LifeCycle.ZerosWithoutUnmap*` | `NO_HOLE` that frees its range | That fix was undone. VM-11 is open, and its script is expected to fail. |
| `upgrade_breaks_domain_commands.py`, variants `import` and `rollback` | The two refusals of [ADMIN-33](ADMIN-33-hook-in-an-upgrade.md): they now take a documented step | The refusals are deliberate, and `test_hook_credential_needs_the_domain_of_a_used_disk` requires them. |
| The control of `group_takes_idle_disk.py` | Access by the group beside a client of root that has only read | That exclusion caused VM-25. The case itself is unchanged, and ADMIN-26 is open. |

| As strict | Why |
| --- | --- |
| `LastCopy.AbandoningBothMembers*` | Stricter: both abandonments need consent (ADMIN-35). The assertions on service and copies are unchanged. |
| The printed steps in `test_operations.py` and `cluster_edits_test.cc` | `config generate` now removes the member. Both still compare the whole list, and the first requires that etcd has no such member. |
| The controls of `replace_etcd_member_as_printed.py` and `revoked_etcd_member_keeps_replicating.py` | The cases and their verdicts are unchanged. The command now takes the step that the controls added. |
| `EvictionChoice.AContestedEviction*` | The removed assertion required FAIL-9. `Partition.ARackThatReachesNoHost*` requires the opposite. |
| `Partition.IoContinuesIfHostsReachTwoHalves*`, `FourHundredHostsStartAStormAtOnce` | Stricter: no longer expected to fail. |
| The seeds, `check_history.py`, `disk_recorder.py`, `test_audit_checker.py` | Stricter: fewer excuses, no wait between two faults, and 155 seeds with migrations instead of 130. |
| `safety_rules_test.cc` | One rule is replaced, and one set-up reads on a second connection. Both must still fail without their rule. |
| `RunsOverlappingWritesInArrivalOrder`, `TransferTheirDataInEveryQueue`, `ClosedConnectionLeavesTheRing*` | A read no longer runs beside an overlapping write (VM-26), and a closed writer loses its reads too. The assertions are as exact. |
| The shared harnesses, `socket_guard_test.cc`, `space_test.cc`, the other scripts | They move code, follow a changed API or add variants. The timeout of a command in two harnesses rose from 150 to 200 s. |

## A wrong variant of `transient_media_error_beside_torn_write.py`

By the author of the replacement (model-labelled).

`--flip-bit` damaged a write on A, gave B a blank device, and expected the older data. If A had written its sync mark, these stores equal those
after an acknowledged write whose two copies are damaged. The older data would be [REPAIR-5](REPAIR-5-damaged-last-commit.md), so `EIO` is right.
The variant did not wait for the mark. With that wait it gave `EIO`, also with `--control`; with the earlier mark restored it passed (one run each).

| Replacement | What it requires |
| --- | --- |
| `--old-commit` | The original faults and expectation, on a commit that release 88abd4d wrote. The servers' logs show that the resolver runs. |
| `--flip-bit` | It waits for the mark. B has a corrupt block and shows that the write was not acknowledged, so A's retained version must survive its media error. |

## Third review

An independent review (model-labelled) of three commits, each against its parent, from reading alone.

| Commit | Verdict | Why |
| --- | --- | --- |
| e2d6884, the variant above | As strict | The removed expectation contradicts `DamagedLastCommit.FailsItsReadsIfThePartnerIsWiped`, which requires `EIO` when those faults hit an acknowledged write. The stores cannot tell the two apart. The final assertion is unchanged, `--old-commit` keeps the original faults, and `cases.tsv` runs both variants with the media error on either server. A sync mark that does not advance fails the set-up. |
| ec8d50b, the caps of the rate tests | Stricter, but still weaker than 88abd4d | It removes no assertion. QOS-17's bound is asserted again, six expected failures get a cap, and four of them must also meet the original bound at one of three seeds. A failed cap is never reported as a skip. QOS-12 and QOS-13 have since got their original bounds back. |
| d4477ae, `ManyBackupsInASmallSurplusThroughARebuild` | **Weaker** | It required every window, and now skips if up to 1% miss, down to 98%. The measured misses were 6 of 4,392, by 0.7%, so seven times as many pass, whatever their cause and also before the crash. The caps are computed before the workloads stop, and omit any later window. Safety, errors, limits, the 10 s of P3, utilization and the rebuild's end are still required. |

The last change records a real regression of P5, which the README lists as QOS-20, and the promises rank P3 above P5. It is acceptable
only as that open bug. A tighter test would require no miss before the crash, and a cap nearer to the measured count.

## A race in the teardown of the end-to-end tests

The teardown required that no process of a cluster remains right after `cluster down`. An agent's socket holder (VM-7) exits after the agent by design,
and one teardown found a process with an agent's command line. Nodes must still be gone at once, and their children now have 10 s.
That process was probably a holder: 36 further runs left none. An independent review (model-labelled) found the old check wrong, and the new one as strict as it can be.

## Fourth review

An independent review (model-labelled) of commit 2b77013, from reading alone, except for the two restored checks. Files that only gain tests are not listed.
It does not cover its author's own changes of `rollback_ends_socket_holder.py` and `printed_steps.py`.

### Against 110ea3e

| Check | Verdict | Why |
| --- | --- | --- |
| `Detachment.AcceptsNoClientUntilItsCommitIsDecided` | As strict | The assertions are unchanged, and the first fails unless the set-up reaches the undecided commit. The former set-up required VM-41, and has a test of its own. |
| `MigrationFault.HookStarts*` | As strict | Without `allow-migration`, the new guard would hide the refusal under test. Its message and the later success are still required. |
| `RestoreSafety.DeletionOfARecoveredOrphanNeedsForce` | As strict | The 3 s precede a deletion in the set-up, whose refusal `RecoveredOrphanKeepsItsUnreportedOwner` requires. |
| `FailureDetection.KeepsAServerThatDroppedRequests*` | As strict | The former set-up required FAIL-13. The assertions are unchanged, and `Merge.ALastCopyThatHasDroppedRequests*` requires service and one eviction in that set-up. |
| `DispatcherTest.DueFragmentsNeedNeitherWindowNorGrant` | **Was weaker, restored** | Writes had replaced its reads, which all went to one server and counted as skewed (QOS-4). It has its form of 88abd4d again. |
| `restored_authority_keeps_revoked_key.py` | Stricter | A failed command no longer excuses a key that the pool accepts. |
| Four scripts that grant a disk, `socket_guard_test.cc` | As strict | The grant is for the intruder's user, so the refusal must still come from the rule under test. `group_takes_idle_disk.py` has none. |
| The tests of FAIL-13 and MOVE-18, `former_host_takes_disk_of_its_domain.py`, `test_libvirt.py` | Stricter | They are no longer expected to fail, and the last drops a sleep. |
| `Seeds.PassWithAServerThatCannotConnect`, `Partition.AMachineOfTwoThatCannotOpenConnections*`, `EvictionChoice.AnObserverEvictsItself*` | **Were weaker, restored** | The first fix of FAIL-15 caused FAIL-17, and the last test was removed with its rule. Since the second fix, the other two assert their bounds. |
| `SlowFullIndex.*` | As strict | It observes the stall of SPACE-8 before the trim that can end it. |
| `selfish_tenant_test.cc` | Weaker for one combination | `HugeWrites` with `SlowCpu` skips two assertions. It was disabled and failed, and now runs as the open bug QOS-30. |
| `test_client_of_the_previous_release_keeps_its_disk` | Weaker than its first version | It waits until 88abd4d has stored the client. The changelog states that limit of the upgrade. |
| The harnesses, the recorder, `merge_test.cc`, `partition_test.cc`, `deletion_test.cc`, the scripts of QOS-4 and VM-47 | As strict | They move code or add variants. Verdicts and default workloads are unchanged; QOS-4's pool gains an idle host. |

### Against 88abd4d

| File | Verdict | Why |
| --- | --- | --- |
| `vhost/request_test.cc` | As strict | The read has another range of the same size (VM-26), and unread replies are those of the only client. |
| `vhost/life_cycle_test.cc` | As strict | Both changed expectations are exact: a closed writer loses its reads too, and a stop fails no request (VM-8). |
| `placement/machines_test.cc` | As strict | It computes the former count. |
| `qos_light_test.cc` | **Was weaker, restored** | Neighbors could miss 10% of their windows at two of three seeds (QOS-13). Every assertion now covers three seeds. |
| `unmet_report_test.cc` | **Weaker** | One disk of seed 596 may have an event without a miss. QOS-25 is open. All other disks and seeds are as strict. |
| `last_copy_test.cc` | Stricter | It adds refusals, and keeps the checks of service and copies. |
| `storm_cluster.h` | As strict | It only returns the stall. |
| `qos_stall_test.cc` | **Weaker, partly restored** | 1% of the windows may miss, down to 98%. QOS-20 is open. Windows that ended while the workloads stopped had no cap, and have one now. |
| `manager/reporting_test.cc` | As strict | The count is exact for the misses' own bound (QOS-10), and every earlier event must remain. No test fills the log with other kinds up to `kMaxEventCount`. |
| `store/last_commit_test.cc` | As strict | The former cases run on the former format, and the current one has its own. |
| `store/crash_model_test.cc` | Stricter | Pending writes may no longer lose their data. |
| `store/media_error_test.cc`, `store/device_fault_test.cc` | Stricter | No store may be refused, so the data is checked at every offset. |
| `store/block_store_test.cc` | As strict | The count is exact, with the sync mark. |
| `linux/file_test.cc` | As strict | The refusal was SPACE-4. It bounds the prefix and the allocated blocks instead. |
| `host/host_agent_test.cc` | **Was weaker, restored** | A final `EIO` had become no reply for 10 ms, so a later success of a fenced write passed. It now waits 60 s, before and after the restart. |
| `test_operations.py` | As strict | `wait` cannot succeed with an etcd member down (ADMIN-3), and the next command needs the quorum. Both lists of steps are exact. It skips the new `wait` steps, which `change_server_addresses_as_printed.py` runs. |
| `seeds/media_faults.cc` | As strict | The added exit message repeats the injected read error, in the same period. The damage now hits both formats. |
| `seeds/fault_excuses.cc` | Stricter | An excuse starts no earlier, and can now end. |
| `seeds/counters.h` | As strict | It only adds counters and rewords one label. |

## Fifth review

An independent review (model-labelled) of commit 702d7e2, from reading alone. It covers the edits by the fourth review's author, and the changes after 2b77013.

| Check | Verdict | Why |
| --- | --- | --- |
| `rollback_ends_socket_holder.py`, against 8ab4003 | **Weaker**, for a reason | It no longer sends SIGTERM to the holder, so it equals its control. The fix of VM-45 prevents that signal, and without the drop-in of `prerm` the script still sends it. `test_only_a_rollback_overrides_the_next_kill_mode` requires that systemd reads the drop-in. Neither runs a downgrade under dpkg and systemd. |
| `printed_steps.py` | As strict | The skipped line is a notice, and an unknown step still fails. The removal of etcd's data now ignores every error, not only a missing directory, but remaining data cannot help a member to rejoin. |
| `SlowFullIndex.*` | As strict | The requests must now finish without the trim, with the same timeout; that is still the expected failure SPACE-8. The trim must still succeed, now after the workload stops but beside its stalled requests. |
| `HostAgentTest.FencedDisk*` | Stricter than at 110ea3e | It keeps every assertion, observes both writes for 60 s, and requires an open connection until the detachment. |
| `SlowQosStall.ManyBackups*` | Stricter than at 110ea3e | The same caps now include the windows that end while the workloads stop. It remains weaker than at 88abd4d (QOS-20). |
| The changes after 2b77013 | As strict | They only add cases. The new field of `SocketGuardTest` is false in every earlier case. |

## Sixth review

An independent review (model-labelled) of the changes from f937350 to 2511def. It ran only the checks that it restored or added. Nothing in `tools` or `audit` changed.

| Check | Verdict | Why |
| --- | --- | --- |
| `TrimsDuringBackfill` | **Was weaker, restored** | The fix of SPACE-28 replaced its fault, and the original one still fails. That is a test again, and the bug is open. The substitute's byte count is exact again, and the new fault must leave no trim waiting. |
| `AggregatedPolicy.LetsAnAttachedDiskLeaveAndJoin` | As strict | Its 500 ms required LIMIT-17. It now requires the exact sum both before and after the window. The disk's own change keeps its 500 ms, and `GivesADiskThatReturnsItsDepartedShare` has the former timing of the return. |
| `DispatcherTest.SkewedDueFragmentsWaitOnlyForABacklog` | As strict | With two servers, every group is on both, so nothing is skewed. The workload and both bounds are unchanged. |
| `DispatcherTest.DueFragmentsNeedNeitherWindowNorGrant` | As at 88abd4d | No test had the exact count for writes any more. `ServersWithoutGroupsCauseNoSkew` now has it. |
| `RestoreSafety.RecoveredDiskRejoinsItsAggregatedPolicy`, and the tests of FAIL-15, QOS-4, QOS-12, QOS-13 and SPACE-29 | Stricter | Expected failures became assertions, with the same workloads and seeds. No miss implies QOS-4's former floor of 80%. QOS-12 and QOS-13 have no traced cause. |
| `restored_authority_keeps_revoked_key.py --added`, `test_older_directory_revokes_*` | **Weaker**, for a reason | They accept a refusal that names the client, and repeat the command with `--force`, because an outdated cluster file would revoke keys in use. A success with a valid key still fails them. |
| `restore_exceeds_aggregated_limit.py --reattached` | As strict for L7 | It passes without a measurement if the attachment is refused with one message, which is the recorded cost of RESTORE-34. The control must still attach. |
| `test_etcd_file_changes_only_after_*` | As strict | Both requests must see the earlier list. |
| `history/check_history.py`, and "old, then new" in `verify_checker.py` | Stricter | The checker only gains checks. That valid history now reads on a second connection, and its former read is a planted violation of the arrival order. |
| `history/record_history.py` | As strict, with another mix | Three new default actions leave the former eight 8 of 11 choices, and change each seed's sequence. No listed case uses the defaults. `--actions` restores the former mix. |
| `MissedRenewal`, `test_api.py`, the other scripts, the harnesses and `cases.tsv` | As strict | They move code, add variants or drop expected failures. |

| Remainder of a fix | Verdict |
| --- | --- |
| SPACE-28, SPACE-29, SPACE-30 | Each still breaks its promise, and is open again. |
| ADMIN-48 and ADMIN-50; STALE-18 | Open as ADMIN-52 and STALE-19. |
| REPAIR-19 | No promise is broken: two other servers acknowledged the write, and one damaged copy is within D2. |
| SPACE-31 | After a stall, the agent holds more than C10's second of requests. A stop is still bounded at 2 s. |
| FAIL-18 | A16 covers only the oldest request of a queue of over 1 MiB. |
| LIMIT-17, RESTORE-30 | A withheld share can delay a waking disk beyond L8's second. That is the recorded cost of L7. |

## Seventh review

An independent review (model-labelled) of the changes from 2511def through bb4a5cb to e81b7e5, from reading alone. Nothing in `audit` or `scenarios` changed.

| Check | Verdict | Why |
| --- | --- | --- |
| The test of QOS-15 (0ac9ad3) | **Weaker**, only partly justified | No seed must stay under 4 s any more, so 5.9 s at all three passes. The former check could fail by chance, but no check as strict replaced it. |
| `test_connection_outlives_the_agent_*` | As strict for the holder | The assertions are the same, and 88abd4d is the agent that refuses a transfer. `test_next_agent_serves_the_open_connection` covers the current one. |
| `test_guest_survives_an_agent_crash_in_the_handshake` | As strict, with another trigger | A plain restart no longer causes a handshake. As before, nothing asserts that the crash meets it. |
| `SlowRestoreSequences` (new) | Two exemptions, for open bugs | RESTORE-22 and RESTORE-40 exempt an export by the sequence, not by the result. They waive its final read and omit it from the count of exports, even if it survives. Both checks of detached hosts remain. Those begin 1.5 s after a detachment, which excludes MOVE-24. CI runs every seventh sequence, and a refusal with 409 always passes. |
| `AtCapacity/SlowCheckpointStallTest` | As strict | A disabled test now runs as an expected failure. The case below the capacity keeps its bound. |
| `LateServer`, `reissued_node_restarts_last.py` | Stricter | The former asserts the same 10 s at 51 delays. The latter also requires a ready pool. |
| `printed_steps.py` | As strict | It follows three new steps, and an unknown one still fails. |
| `tools/sim/runtime/socket.cc` | As strict | A send to a closed Unix socket now fails, as on Linux. The fuzzer's checks are unchanged, and its input is a regression test. |
| `vhost_front_end.py`, `mock_manager.py` | As strict | The former no longer publishes a torn index. The latter serves concurrent requests. |
| `cases.tsv` | As strict | Fixed cases lose `always`, and none loses `never`. |
| The other tests, scripts and fixtures | As strict | They add cases, variants or parameters with the former defaults. |

The former check of QOS-15 fails with the code of e81b7e5: its three seeds give 4.1, 4.9 and 4.3 s.

## Eighth review

An independent review (model-labelled) of the changes from 004b6fa to 642fd70, by reading, and by running the reproductions that restart an agent under an NBD client.
Nothing in `audit` or `tools/check` changed.

| Check | Verdict | Why |
| --- | --- | --- |
| The store's unit tests (90d5f7f) | **Was weaker, restored** | They ran only in format 2, which no pool uses yet. Since 3ee057b they run in both. |
| `CrashModelTest`, `store_fuzzer` | **Was weaker, restored**, but for the fuzzer | Format 1 had 16 of the 40 seeds until 2ac842e. It still has only half of the fuzzer's inputs. |
| `AnErrorThatTakesSecondsIsRetriedOnlyAfterMinutes` (0a9ac90) | **Was weaker, restored** | It allowed four more device reads until 3ee057b. |
| `FirstReconnectionOfAProcessContinuesItsWriter` (8cc4476) | **Was weaker**; an expected failure now | Its replacement no longer refused a process's second reconnection. That is VM-54 in the known issues. |
| The reproductions of VM-3 and VM-26, and `record_history.py` | **Were weaker, restored** | Their text was unchanged, but the holder now keeps the connection, so no NBD client resent anything. `--kill-holder` and the profile `restarts` close it again. |
| The reproductions of VM-30 | As strict while the holder runs | They resend only after a close. With `--kill-holder` one still fails, which the known issues say. |
| `StaleStore.AnImageAtTheRecordedPosition*`, the excuse of rollbacks in `fault_excuses.cc` | Stricter | It still excuses every change of owner, although a release now passes the replay log on. Only `ReplayHandover.*` checks that. |
| The excuse of exits after index damage in `media_faults.cc` (new) | **Was too wide, narrowed** | It covered one to four pages, which the parity must replace, until 28dd051. |
| `roll_back_without_partner` | As strict, with another sequence | It pauses a host in 40% of its runs. Its random numbers change the later faults of each seed that has it. |
| `SafetyRules` without replays; `ARollbackExcusesOnlyTheWritesSinceItsImage`; `ASecondProcessDoesNotOutdate*` | As strict | Each set-up keeps its fault reachable after a fix. The assertions are the same. |
| 14 reproductions, `test_pool_with_shed_groups_*`, `AnEvictionByAnOlderReleaseIsCompleted`, `test_only_a_rollback_overrides_*`, `*_ends_with_its_boot`, the `etcd.crl` and 0.1.0 assertions | Rightly deleted | Each needs a running node or a rollback before 0.2.1. Stored data has `test_stored_pools.py`. |
| `test_upgrade.py`, `test_rolling_upgrade.py`, `test_devices.py`, `test_export_identity.py`, the reproductions that upgrade twice | As strict, or stricter | They keep pool version 1 where they need it, and add a guest and the finalization. |
| `test_client_of_the_previous_release_keeps_its_disk`, `test_connection_outlives_the_agent_*` | As strict | 0.2.1 identifies its client, and accepts a transfer. A listener stands for the agent that refuses one. |
| The tests that use `kill_agent_and_holder` or kill the holder | As strict | That keeps their closed connection. |
| `ReusesTheShareOfASilentHostOnlyAfterItsRevocation`; the tests with `leave_policy` | As strict | Its 9 s and 13 s still count from the commit. |
| `restored_authority_keeps_revoked_key.py --unrecorded`, `test_older_directory_keeps_keys_*` | As strict | A refusal must write no key, and the revocation is checked afterwards. `--force` and new nodes keep the fault, as docs/security.md says. |
| `StopReturnsSlowRequestsToTheRing`, `Requests.ThatAreInvalid*`, `WriteReplay.*`, `OutOfLineTest` | As strict, or stricter | The request above 32 MiB is valid now, and has its own tests. |
| The simulator's keepalive and handshake timeout | As strict | The real sockets set the same timeouts. Most seeds still end the holder with its agent; ten in CI keep it. |
| The recorder's check of freed space (43c2013) | As strict as at 004b6fa, but for orphans | It found RESTORE-41. This review then added the one entry that GROW-3's fix stores. The size is still exact, as [a second review](review-of-the-recorder-checks.md) confirms. |
| The recorder's check of health, and its partitions | Changed in this review | Health may be `ok` while a drained server is down, as docs/monitoring.md says. [A second review](review-of-the-recorder-checks.md) found the first exemption too wide, so it now asks `server list`, as that review proposed. Only synthetic records have reached it, and nobody else has read it. A partition no longer passes a closed socket's packets. |
| `scripts/test` | As strict | Twice as many end-to-end tests run at once, with the same timeouts. |
| `EvictionChoice.*` (be3df59) | As strict for each choice; **weaker** for its delays | The cases moved to the planner. A flag replaces the times, so no unit test has the 2 s before an unshared suspicion counts. The delays of 2, 5 and 8 s went with the design. The simulation's bounds on stalls are unchanged. |
| The tests of FAIL-24 to FAIL-27 and QOS-22 | Stricter | Expected failures became assertions. FAIL-24's set-up waits for the returning server, and no longer for all three. |
| `SpeedComparison.*` | As strict | They follow the threshold from 50 to 85%, on both of its sides. |
| The sockets of `test_packaged_program_serves_a_disk_*` | **Was weaker, restored** | It ignored other files, of which `.writer` had mode 0644. Since 8824d35 it requires 0600. |
| `scenarios/faults/agent-restart.toml`, `pool-crash.toml` | As strict for the new behavior | They require no reconnection, and a stall. No scenario makes its clients reconnect any more. |
| `OrderedWorkload` in `test_nbd_restarts.py` (new, then relaxed in 4ab5a94) | **Weaker**, for a documented reason | A later write may overtake any read, not only one that no server can answer. The data must still be exactly the acknowledged versions. |
| `withhold_maps`, `ReachesASubstituteThatIsPromoted*`, `VoluntaryEviction`, `QemuWorkload`, `NoTenantCanHaveAServerEvicted` | As strict | Their set-ups follow the new messages and the one committer, or wait for a start. The last keeps its seed; 24 more are the expected failure QOS-32. |
| `delay_requests` in `range_request_test.cc` (7f8cfc2) | As strict | Its delay let an audit overtake a request on one connection, which TCP cannot do. It now drops audits. The delays and assertions stay, and no server may be evicted. |
