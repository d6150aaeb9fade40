# Review of the checks and promises that changed after 953cf9a1

A model-labelled review, up to 09235cf8, independent of those changes. It read every changed or removed line under `tests`, `scenarios`, `tools/sim`, `tools/check` and `audit`, and in the promises.
The question was whether each replacement is as strict. No existing scenario and nothing in `tools/check` had changed, and no test file was removed.

## Weaker

| Check or promise | What it no longer showed | Now |
| --- | --- | --- |
| Promise D4 | A new sentence excused a later power loss of a host that could store its log nowhere. | Restored. One part of that case can be fixed, and is the open bug [STALE-28](STALE-27-stored-log-without-a-manager.md#what-remains). |
| The fault model's assumption about the replay log | It took in that case, which only the section on undetectable rollbacks had named. | It now excuses only a host without any process, or without both a state file and a reachable node. That is still wider than D4, as the known issues state. |
| `BlockedSourceWrite.*` (c785043a) | Its first write grew from 1 KiB to 128 KiB, so that the second one still waits. No test revoked a run of partial overlaps. | Restored as `RevokedRunOfPartialOverlapsNeverRunsAfterAMigrationBack`, with the former workload. Such a write gets `EIO`, as any write that may have been applied. |
| The script of QOS-40 | c157a29b fixed its case, but another part of that bug is open, so a regression would have been an expected failure. | Marked `never`. It passed 2 of 2 runs. |

A review of the entry on [STALE-23](STALE-23-replay-log-losses.md#the-dropped-writes) also led to STALE-29. After a rollback, `LostPartner.*` wipes, removes or abandons the partner without `accept_data_loss`.
A logged write gave no stale read in any of the three cases. A write that the full log had dropped gave one in each, in both store formats.

## Changed after a failure

The seeds' NBD clients got process names (4c7838bf) after [seed 1,548,000,552](snapshot-release.md) had failed. That changes the workload of every seed. **Accepted: the simulation was wrong.**
It told the agent that a client's process had ended, and then let that process resend its writes. A real agent gets a name or a pattern for every running peer. No oracle changed, and the directed tests keep the former mode.
The seeds do not cover a peer in another PID namespace, before or after.

| 100 seeds from 45,000,000 | Failed without names | With names |
| --- | --- | --- |
| all safety rules | 0 | 0 |
| without `kCompareVersions` | 11 | 13 |
| without `kRepairInDoubt` | 2 | 4 |
| without `kCheckFence`, or without `kHoldReads` | 0 | 0 |

That sample shows no loss of sensitivity, but is too small to judge the last two rules.

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| Promises D22 and C7; the new A21, A22, S13 and N9 | Stricter. C18 has its earlier text again. |
| `HostStartsDuringAnOutageOfEtcd`, `LosesNoWriteWhosePartnerWasASubstitute` | Stricter: the same workloads, without the expected failure. The other moved tests of `write_replay_test.cc` keep every assertion. |
| `ReplayLogTest` sets a watermark | As strict. A new test has the writes above it. |
| `LateServer.*` | As strict: the same three workloads and bounds, in separate tests. The new expected failure is a new workload. |
| `SlowTenthOfThePool`, `AFullJournalRefusesTheCursor` | As strict: their bodies became functions, with the same seed and limits. |
| `WriteRuns.EndAtAReadALargeWriteAndAnotherQueue` | As strict for the new rule, under which partial overlaps form a run. It has exact lists, and new tests check the order and the repetition. |
| `StaysLinearizableForReaders*`, `HoldsWithLargeRequestsOfManyDisks` | Stricter: 60 more rounds after the same 60, and a bound of 15 s instead of 19.4 s. |
| `OwnerOfTheDiskCanNeitherReadNorChangeItsSnapshot` | As strict: one exact refusal. |
| `TlsStreamTest.*` | Stricter: the other end is OpenSSL. Key updates, the absence of plaintext, and split, corrupt and duplicate records are all still checked. |
| The checksum in `test_store_format.py` | As strict: it follows the format's change (REPAIR-22), and is still computed independently. |
| `test_cli.py`, `test_snapshots.py`, `test_stored_pools.py`, and the seeds' check of uncompared servers | Stricter: one more assertion, or a longer text. |
| The filter of the tests in format 1 | Stricter. It excludes `*Slow*`, of which the former filter matched none. |
| SPACE-3 and SPACE-33 in `cases.tsv` | Stricter: all their cases must pass. SPACE-33 keeps an expected failure for format 1 in `checkpoint_test.cc`. |
| The recorder's check of freed space | Stricter than at 953cf9a1. Its new wait before the finalization precedes one that already required two copies. |
| The recorder's repeated `server add` | As strict: it now matches the error that the manager returns for a name in use. |

## The earlier review's findings

| Weakening in [that review](review-of-checks-after-3b422945.md) | State |
| --- | --- |
| A host's shared memory segment survived its power loss | Restored: the harness also matches the creator. |
| The migration entries of an upgraded pool | Restored, with the case of a missing entry in `verify_checker.py`. |
| Format 1 in the simulator; `SlowSmallOverwrites` | Restored. CI repeats 333 tests in format 1. The latter passes in format 2, and fails as expected in format 1. |
| Policy changes under the ledger; `index_exhausts_server_memory.py` | Restored: two new tests, and SPACE-3 is closed. |
| The planner's two cases of a minority | Restored, and they pass. If only one unreachable server shows a sign of running, the test expects more evictions than 0.2.1 made. |
| The merge of excess tombstones in format 2 | **Partly.** The script compares the contents, but does not observe the merge. |
| `write_access_test.cc` accepts a refusal | **Open** as VM-60. |
| The target's capacity with 192 drives | **Open:** that instance is still disabled. |
