# Review of the checks and assumptions that changed after 3b422945

A model-labelled review of each changed check against its diff, up to 9640baad, independent of those changes. The question was whether the replacement is as strict.

## Weaker

| Check | What it no longer showed | Now |
| --- | --- | --- |
| `DropsTheOldestWritesAtItsLimit` (34fc3267) | It wrote one sector, so the new removal of overwritten writes kept the bound, and nothing was dropped. | Restored: it writes different sectors. |
| `SourceOfAMigrationKeepsDrainingUnderANewLeader` (1cb8daee) | It ran only with shares, and no test migrated a disk under the ledger. | Restored as `MigratingMember.*`, for both. |
| `tests/unit/manager/aggregated_policy_test.cc` (1cb8daee) | All of it runs with shares, also the tests of a changed limit and of a disk that leaves or joins. | Open. One run on processes made nine such changes under the ledger; each held from its first second. |
| The three tests of tombstones above 1% of a store (ee5dd0c2) | They run only in format 1, which is no longer the default. | `check_excess_tombstones.py` runs such trims in format 2. It does not observe the merge itself. |
| The random search of `write_access_test.cc` (e2dad046, d41ae944) | Stricter for safety. For a peer that the agent cannot identify, it accepts a refusal from the second reconnection on. | Open as VM-60, a break of P3 that the fix of VM-59 chose. |
| `index_exhausts_server_memory.py` | The script is unchanged, but is an expected failure again. | Open as SPACE-3: an earlier fix does not hold. |
| The target's capacity (b59738fd) | Stricter for 16 arrays. The instance with 192 drives is disabled. | Open |
| `test_restore_finds_servers_at_new_addresses` (22540971) | A restart now gives the other server the new address, so this test no longer shows that a running one learns it. | Accepted: that was its precondition. |

## Loosened after a failure, but no weaker than at 3b422945

| Check | Verdict |
| --- | --- |
| The seeds' check for garbage (39fe47cb, 271e8c7e) | It excuses a write in doubt only in a detached disk or after an accepted loss, where the next session may undo it. At 3b422945 it excused all. The manual states the exception, and a test shows that the next seal frees the data. |
| Three new tests of the ledger (1cb8daee) | Two bounds and one interval followed the first results. The bound of 19.4 s is derived, but lets a disk with requests of 1 MiB wait for over 10 s, which P3 allows only as its fair share. |
| `ReservationsHoldWhileItsStoresMigrate` (82d6cc64) | The form that failed stays as the expected failure GROW-8. |
| `DeletionReachesAServerThatWasAway...` (bef98e2e) | It has a bound again: 48 KiB beyond an idle server's writes, where the archive allowed 40. Three sync marks explain the difference. |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| The exact charges of format 2, and the precondition of 60 KiB (bd2bab6a, 49ae4f0b) | As strict: 1,000 tombstones take 62.5 KiB. The final bounds are unchanged. |
| Tests of the index's memory that keep format 1 | As strict. Format 2 has no memory per extent. |
| The harness's damage and rewinding of mirrors (5f6a19ce) | As strict. Without it a mirror would undo the fault. |
| `measure_window_range` rounds to whole units (1cb8daee) | As strict: one unit too many still fails. |
| `ReadersAreFlowsUnderTheirOwnPolicy` (6bf96c4d) | Stricter: it measures windows. |
| The seeds' `ENOSPC` (b031abc4), `NightlyBackupsLeaveNoRecord`, the removed `snapshot enable` | Stricter, or the setting is gone. |
| The expected failures of STALE-23, STALE-24, VM-59, GROW-7, RESTORE-31, AGENT-4, LIMIT-19, QOS-33, SPACE-8 and SPACE-35 | Stricter: they became checks. |
| Revocations are read through `get_revocation` (d84a72f6) | As strict. |
| Unlisted: `SealedWriteInDoubt` (b8d401a8), the crash model's time scale, the capacity in `test_openstack.py` | As strict: a renamed test, a factor of 1 for the old seeds, and devices of twice the size. |

d84a72f6 also made every run of the history recorder fail, because its check of freed space had the old size of a revocation. That check is now exact for a new pool.
In an upgraded one it allows, instead of requires, a second entry per migrated disk. That change came from this review, so the [second review](#second-review) judges it.

## The fault model

34fc3267 replaced "the host loses its power within a second" with "loses its memory before its agent has had a second". That excused a reboot at any later time while the agent was down.
By the [earlier review's](review-of-the-fault-model.md) criterion it was no limit, because the socket holder still ran and had the log. A script gave a stale read, and cca4dd62 fixed it (STALE-25).

| Case after cca4dd62 | Verdict |
| --- | --- |
| The agent and its holder both end, and the host then loses its memory. | Accepted as an assumption: no process of flowdisk runs there. It is still wider than promise D4, and an `ExecStopPost` could narrow it. |
| The host can write neither its state file nor etcd. | Limit |
| The agent is frozen until the host loses power. | **Open: STALE-26.** The holder runs. |
| The manager has stored the log, and the host restarts while no manager answers. | **Open: STALE-27.** Only the journal had admitted it. The servers can read etcd. |

For STALE-27, the manager could store those commit counts as the servers' recorded positions, which a starting server already checks. That was not tried.

## Second review

A model-labelled review, at 629ae293, of the changed checks that the tables above omit. It is independent of those changes and of the first review. It read the diffs and the code, and ran no test.

| Weaker | What it no longer shows | The edit that restores it |
| --- | --- | --- |
| The harness's power loss of a host (34fc3267, cca4dd62) | `erase_host_memory` finds a System V segment by the process that attached or detached it last, which it expects to be the agent. After a kill, the holder attaches it to save the log, and does not remove it. In STALE-25's script the segment therefore survives the power loss, and the script would pass without the saved file. `simulate_power_loss` suspends the holder first, and is not affected. A unit test covers the save, but not its call by the holder. | Also match the segment's creator, the fifth column of `/proc/sysvipc/shm`. |
| The recorder's check of freed space in an upgraded pool (ca4a47d6) | With N migrated disks it required N second entries, and now allows 0 to N. It misses a migration epoch that format 1 has lost, and a missing revocation beside a second entry. The upper bound is the same, so leaked data passes only if its size is a multiple of 132 bytes within that bound. | Record the migrated disks before `upgrade finalize` and after the last conversion. Use those counts as the bounds, with a lower bound of 0 for a server that was wiped or down. In `verify_checker.py`, restore the case of a missing entry: `(594, 1, 0, True)` must fail. |
| Store format 1 in the simulator (ee5dd0c2) | It had every directed test and every seed below 1,000,000,000. It keeps a third of those seeds, the tests of damage and trims, and those that select it. Every pool runs it until its upgrade is finalized. | Run the other directed tests with `FLOWDISK_TEST_FIRST_FORMAT=1` before a release. |
| `SlowSmallOverwrites` and the script of SPACE-8 (b59738fd) | They are stricter in format 2, but no longer run in format 1, where SPACE-8 is open. Only its variant with a full memory still has an expected failure. | Add an instance of the test in format 1, with the former expected failure and the same safety checks. |

| As strict, or stricter | Verdict |
| --- | --- |
| The recorder's check of freed space in a new pool (ca4a47d6) | Stricter: one exact size, without an allowance for orphans. 44 bytes are a record's header and a `StoredRevocation`. The sequence is no longer charged, so no size can show it. |
| `has_shared_memory = false` in three tests of `write_replay_test.cc` (34fc3267) | As strict. Without it the segment would hide the loss of the file. |
| `BurstsAndReconnectsGainNothing` | Stricter: one more bound. |
| `AFullJournalRefusesTheCursor` takes a pin (ee5dd0c2) | As strict: the same erasures and assertions. |
| GROW-7's twin in format 2, and the refusal of `store_format` (ee5dd0c2) | As strict. The default test now asserts the twin's bound, and the key is gone. |
| The independent reader of `test_store_format.py` | Stricter: it reads both formats. |
| `SlowCheckpointStallTest` (b59738fd) | Stricter in format 2, and unchanged in format 1. |
| `gradual_return_test.cc`, `leave_test.cc`, `planner_pool.h`, `unmet_report_test.cc` | As strict. The moved test has the same workload. The planner gets the spaces that the committer always supplies. No assertion was removed. |
| `DetachedMember`, `DepartedMember` (1cb8daee) | Stricter: they run with shares and with the ledger. |
| The marks of LIMIT-5 and LIMIT-7 in `cases.tsv` | Stricter: neither is a known issue, so all their cases must pass. |
| The mark of `index_exhausts_server_memory.py --idle` | As strict: it must pass although SPACE-3 is open. |

REPAIR-11's late scrub is listed as REPAIR-21. A row under its own ID would have made its script an expected failure.

## Restored since

| Check | Now |
| --- | --- |
| Store format 1 in the simulator | CI repeats the suites that check stored data in format 1, about 300 tests. The 1,255 directed tests without `Slow` in their name ran once in it. Two fail by design, because they need the conversion. The third failure was a fault of the [ledger's order](limit-ledger.md#large-requests) in either format. |
| `SlowSmallOverwrites` | It runs in both formats, with the expected failure SPACE-8 in format 1. |
| Changes of a policy under the ledger | `AppliesEachChangedLimitWithinASecond` and `CountsADiskFromWhenItJoinsUntilItLeaves` |
| The evictions of 0.2.1's `failure_detection_test` | The planner's test has a minority that evicts the others without connected hosts, and one that evicts itself. If only one of the unreachable servers sends heartbeats or a report, the planner also evicts the others, where 0.2.1 evicted only the observer. The test states that. |
