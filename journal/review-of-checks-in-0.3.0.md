# Review of the checks that changed after f2b0da5

A model-labelled review of each changed check against its diff, independent of those changes. The question was whether the replacement is as strict.

## Weaker

| Check | What it no longer showed | Now |
| --- | --- | --- |
| The history checker's allowance for `EPERM` after an ambiguous NBD reconnection (ae20ea2f) | It accepted a refusal although no other connection had written, so a VM that is locked out after a restart of its agent would have passed. An allowance also outlasted the connection that had used it up. | Both are violations, and `verify_checker.py` plants them. |
| `ADepartingServerIsReportedAndTakesItsGroupsBackOnceItHasRecovered` (d274c508) | It runs only with a leave timeout of 0, and `slow_leave_test.cc` has no such case. | 6ce08900 runs it with leaves. |
| The seeds' check of `ENOSPC` (3bc4e37d), new for snapshots | Any overwrite of a disk that has ever had a snapshot may fail in a full pool, also of a sector that was written after it. Seeds without snapshots are unchanged. | open with SNAP-3 |
| The seeds' check for garbage (80bb90ca), new | Data beneath a write in doubt in the top layer may stay. The change followed two failing seeds. | open with SNAP-1, which has an expected failure |
| `DeletionReachesAServerThatWasAwayAndFollowsLaterWrites` (80bb90ca), from the archive | It shows more exactly that no data moves, but no longer bounds the metadata that a deletion writes. That had grown beyond its bound of 64 KiB to 72 KiB, for an unknown cause. | reported |
| `BootOf500ClonesBreaksNoReservation`, from the archive | Its misses are an expected failure. | open as SNAP-2 |
| `ReservationsHoldWhileAPool80PercentFull` in format 2 (cfe0164f), new | It left CTest for its duration. Format 1 still runs. | |

## As strict, or stricter

| Check | Verdict |
| --- | --- |
| REPAIR-12's power loss also ends the socket holder (4ebd4b65) | As strict: a power loss does end it. |
| The store's fuzzer (819983dd) | Stricter: each input runs in three cases, and only format 2 may fail a scan. |
| `cluster up` of 0.2.1 in `conftest.py` (8a485c0f) | As strict for the current program. The tolerance needs the release's exact message. |
| The set-ups that assumed store format 1 (2bc488da) | As strict. A torn commit whose position a peer has heard is a rollback, which other tests cover. |
| `count_fetch_replies`, `ReachesAMergeWhoseBaseWasRolledBack` (150b6fb0) | As strict. |
| `cluster stop` sends servers SIGINT (150b6fb0) | No check is weaker, but the older tests of rolling restarts and upgrades no longer send systemd's signal. The recorder's profiles `leaves`, `power_leaves` and `upgrade` do. |
| `write_access_test.cc`, `OrderedWorkload` (ae20ea2f) | Stricter for safety. The true writer among two ambiguous reconnections now gets `EPERM`, as the manual says. VM-58's test needs a client that the agent can identify. |
| `IsRedirectedWithinASecondOfAPathFailure` (8842f2b9) | Stricter: every stalled read of both servers, within the same second. |
| STALE-22's tests (c7a5d4d9) | Stricter: an expected failure became a check. |
| `SpreadsTheHandshakesOfAllHostsOverSeconds` (97bb6b24), `run_and_judge` (0c10609e) | The bounds and assertions are unchanged. |
| `growth_test.cc` (97b2fbd8) | Two expected failures became checks. GROW-2's now uses SIGTERM, because a crash must still start a rebuild. |
| `BlockedSourceWrite` (5ef4f5e8) | As strict: the premise is restored, and the former workload has a test of its own. |
| `TombstonesOfABackfillingServerPurgeNothing` (bad6e13a) | As strict: the memory limit follows the new accounting, and the assertions are unchanged. |
| `FirstReadOfARestoredGuestYieldsToAWriteOfAnotherQueue` (7bfc53da) | Stricter: it checks the replies' order and the read's data. |

## Checks that this review changed

| Check | Problem | Change, and the evidence for its strictness |
| --- | --- | --- |
| `restored_write_undoes_zeroes.py` ([STALE-13](STALE-13-restored-write-replaces-zeros.md)) | It hung. Its crash kept the host's replay log, so the first read rightly waited for the server that the script starts later. | The crash is a power loss, which also deletes the socket directory. With `needs_tombstones` ignored in `range_plan.cc` and `io_service.cc`, both cases show the original 16 of 48 blocks, and otherwise 0. `--keep-replay-log` keeps the former crash. |
| The history checker's freed space | Every run failed, because each store now has a catch-up cursor of 168 bytes per group. | It expected exactly one for each of the server's groups, which showed SPACE-38; an upper bound would have hidden it. Since that fix an empty group has no cursor, and the check is the former one again. |
| The history checker's arrival order | Seeds 44011 and 44013 had a write that overtook a read within 0.4 s. | The manual allowed that for a possible resend, so an exception was drafted. It was dropped, because 7bfc53da keeps the order of those reads. |
| The history checker's `health: ok` beside a drained server that is down | At seed 44032 that server was up again in the listing that follows the status. | It also accepts that, but only if the listing has every other server up. |
