# Review of the checks that changed after 0.3.0

Model-labelled, by a model that wrote none of the changes. It covers every modified file under `tests/`, `scenarios/`, `tools/sim/`, `tools/check/` and `audit/` from 278259cf to 603aa420,
the edits of `docs/`, and the imported reproduction scripts, whose syntax trees were compared with their originals (107 were equal). A verdict is from reading, unless it names a run.

## Weaker or broken

| Check | Change | Was the old one wrong? | Edit that restores it |
| --- | --- | --- | --- |
| `scale/large_pool.py` | A string lost its `f` and kept its doubled braces. `MachinePool` does not start (1 run), so GROW-12 and QOS-56 are not tested. | No | `coordinator-{0..1}` |
| `snapshot_recorder.py` | 120 s for a transfer became 120 s between two replies, after records had failed. | No: it was the only check that saw the slow zeroing of the 2 TiB disk, probably LIMIT-26. | Continue the transfer, and report one of over 120 s. |
| `record_families.py` | It deletes all orphans after a restore, before the check of the space. | Not shown: the cause of the failing record is a guess. | Report each orphan that is not a purged origin from after the backup. |
| `ReplayLogTest.DropsAWriteOnce*` | An assertion of no replay was removed. | Yes (STALE-30), but it has no successor for a restart. | Assert one suspect write with a continuous copy. |
| `check_write_replay.py --kill-holder` | A running agent replaces the holder. With `agent=stopped`, the replacement survives the power loss. No case uses the option. | No | Refuse the option for `running` and `stopped`. |
| `restore_never_recovers_snapshots.py` | It repeats a command after any error, within the same 60 s. | Yes: it raced with the recovery's batches, and failed 2 of 3 runs. | Repeat only after "waits for every server's report". |

## As strict or stricter

| Check | Verdict |
| --- | --- |
| `CostlyHandshakes` waits 4 s | The old fixture was wrong. At 278259cf too, the pool's start opens 4 connections after 1 s (9 of 20 seeds; now 10), and none from 4 to 14 s. The assertions are the same. |
| `LABEL_SUFFIX_BYTES` is 44 | Still an equality. The label has grown by the 34 bytes of `saved_position`. With 10, three records failed by 102 bytes on each server; with 44, a control passed. |
| `WriteReplay.DelaysNoReadWhileThePartnerStaysComplete` | The old test asserted the cause of STALE-30. The new one bounds the read, which the omission was for. |
| `ReplayLogTest.AWriteIsAtRisk*`, `ListsServersUntil*`, `TrustsNoPartner*` | Exact assertions of the new rule. The first had asserted STALE-31. |
| `WriteReplay.ReachesAMergeWhoseBaseWasRolledBack`, `LayerRepair.CollectedExtent*`, `ReleasedWriteTableTest.LimitsTheBytes*` | The same assertions, with a set-up that keeps the precondition. The second still asserts that the replay happens. |
| `SavedLayerState.SequenceCovers*` | A saved sequence number still implies a stored label. The old test asserted the wait behind RESTORE-44. |
| `measure_records` | It omits one key whose value is one number. |
| `FaultExcuses` | Each new excuse implies an old one, and three tests pin the bounds. The new step of the seeds only adds faults. |
| `restore_lets_origin_write_into_clone.py` | A snapshot now needs the servers, so their pause follows it. It fails on 0.3.0 in 3 of 3 runs. |
| The restore seeds purge a returned disk again | That leaves out the trigger of RESTORE-57, which has an expected failure of its own. |
| `VirtqueueCrash.*` stops the queue first | Needed, because a ring with a dirty log now has flags while it runs (both tests fail without the stop). The stop's stores become crash points too. |
| `LifeCycle.FirstReadOfARestoredGuest*` | The same assertions, for a write without a start mark. A marked write now runs first. |
| `StartMarks::remove_marks` | Stricter: it clears the flags only where 0.3.0 does. The old helper hid MOVE-37. |
| `test_holder_that_answers_a_stop_*` | The new exact flags, and one more case |
| `test_image_of_a_fenced_vm_*` | More refusals. The removed restore of the successor's image was the exception behind VM-63. |
| `67_import_of_images_*` passes `--trust-chain` | The old default was BACKUP-7. |
| The tests that end an agent and its holder; `conftest.py`; `paused_guest_hangs_without_holder.py` | The same faults and assertions. Without the pause, the agent could replace the holder. |
| `check_families.py` | The bitmap ends with its snapshot, and the fault model exempts a moved guest's first reads. Resent requests are new, and are left out only of the checks of order. |
| `cases.tsv`, `script_runner.py` | Stricter: the tag `never` makes seven cases of VM-7 and VM-30 mandatory. |
| `OldStore.*`, `CharacterClient`, the dashboard's test, the simulator's other files | Refactored or extended, with the same assertions |

## Promises that the manual has weakened

`docs/promises.md` itself had not changed.

| Promise | Change | Edit |
| --- | --- | --- |
| B3, C5, C6 | A new write in the first second of an NBD reconnection can get `EIO`. So does each request of a migrated guest that may have lost memory, also if it has not. | A row of rank 3, and the causes in C5 and in vms.md |
| U1, U2, C6 | The upgrade from 0.2.1 gives `EPERM` to an NBD client that has only read, or that writes beside a vhost-user client. After a rollback, a former writer's reads wait. | Add them to a row. |
| B2 | The row VM-30 lost the writer that resends after a reply. It omits three open cases of its journal, one of which is its own workaround, a snapshot as the reader. | Restore and add them. |
| N6 | A snapshot's record of each host stays until its clones end too. | State that in N6. |
| none | While a fenced host is listed, the successor's own saved image is refused too. | A line in the changelog |

## Later changes, up to b491a313

The edits above were applied, except that of `snapshot_recorder.py`. The last section has its state, and that of the two weaker checks below. The promises that had been weakened are now the rows VM-30, VM-77 and SNAP-7.

| Check | Verdict | Edit that restores it |
| --- | --- | --- |
| `UnmetAgreement` | **Was weaker.** The 15 seeds allowed one false event in all, and then one each. The old test was wrong to name a seed and a disk, because 0.3.0 has such an event at 2% of the seeds. | At most one event over the 15 seeds, beside the test of 45. By calculation, that detects a rate of 10% in 82% of the random streams; the old test did in 77%, and the weaker ones did in 67%. |
| `SlowQosLatency.FullyReservedPool` | **Was weaker.** Two of three seeds could miss the goal by 50%. The old test was right, and had found QOS-62. The bound after the onset is stricter. One run gave 1.07, 0.62 and 0.84 of the goal. | The goal at two of three seeds, and a cap of 1.25; the worst of 0.3.0 is 1.21. Only a fix of QOS-62 restores it fully. |
| `SlowQosStarvation.SmallReadsPass*` | The same bound. The old workload was wrong: a read must wait for an earlier write that it overlaps (C18). | |
| `MetadataRestore.RecoversLaterAttachments*` | Still an equality, with the exact new attach epoch | |
| `UndoneRemoval.*`, `LostSiteOfAnySize.*`, the restore seeds | Stricter: RESTORE-57 must pass, there are more cases, and the seeds no longer purge a returned disk. | |
| `OnePacedDisk`, `UnsavedLimit.*`, `Scrub.*`, `UnmetReport.AgentRestartBeforeALateRequest` | Refactored, with the same assertions | |
| C5, O15, U3, X3 and X17 of `docs/promises.md` | C5, O15 and X17 are stricter. U3 and X3 now name the conversion and the hook's checks, which 0.3.0 had too. | |

The fix of STALE-36 adds checks, and corrects the release that one script runs. It reopens ACCESS-2, so `RawReplay.IntoASealedLayerChangesNothing`, which 0.3.0 did not have, is an expected failure.

## State of the three weaker checks

Another model applied the edits that this review names, and ran each check once.

| Check | Bound now | Result |
| --- | --- | --- |
| `UnmetAgreement` | One test runs the 15 seeds, and allows one false event in all. | One event, after a latency of 80 ms: the expected failure QOS-25. |
| `SlowQosLatency.FullyReservedPool` | The goal at two of three seeds, and 1.25 times the goal at each. Until QOS-62 is fixed, that **is still weaker** than in 0.3.0, whose one seed had to meet the goal. | Live manager: 1.07, 0.62 and 0.84 of the goal, the expected failure QOS-62. Delayed: 0.99, 0.60 and 0.79. Dead: 0.96, 0.62 and 0.89. |
| `snapshot_recorder.py` | A transfer of over 120 s continues, and the checker reports it as the violation `slow_transfer`. | `record_history.py --profile snapshots` (seed 1, 60 s) had no violation, with two rollbacks of the sparse disk. With a mock transport, 130 s were reported and 110 s were not. LIMIT-26 is open, so other records can fail. |

## The precondition of `test_agent_replaces_its_holder_before_it_stops`

The test failed in one of three runs of the whole e2e stage. It stopped the agent once the killed holder was a zombie. The holder has two threads, and its main thread can be a zombie while the other still exits.
`waitpid` reports nothing then, and the agent's log had no failure of the holder. That is the simultaneous end of both processes, the trigger of VM-30 and VM-62, at which [connections close](../docs/nbd-restarts.md#when-a-connection-closes). The test now waits for the last thread, with the same assertions.
A second model checked that change: the old wait ended too early in 76 of 300 trials, and the new one in none of 299.
