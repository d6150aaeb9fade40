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
In an upgraded one it allows, instead of requires, a second entry per migrated disk. This review's author made that change, so it has had no independent review.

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
