# Review of the code against its specifications

This review is model-labelled. Its first part read the data path, the replication protocol, the runtime
and most of the manager and the store, and sampled `src/qos`. Its second part read `src/cli`, `src/config`,
`src/launcher`, `src/node`, `tools/load`, `tools/check`, `web/`, `scripts/`, `packaging/` and the tests that use
real time, and followed the README as a new user.

Sources: the NBD specification (`doc/proto.md` at d420410), etcd's API guarantees, the manual pages
`io_uring_setup(2)`, `io_uring_prep_cancel(3)` and `io_uring_prep_poll_add(3)`, and QEMU's
`block/io_uring.c`.

## Faults fixed

Each test failed before its fix.

| Fault | Effect | Commit | Test |
| --- | --- | --- | --- |
| A handover ran a fenced write again although a newer connection had written since. | old data could overwrite an acknowledged write | 1a299df | `HandoverDoesNotRetryTheWriteOfASupersededConnection` |
| A peer link reconnected on a path that `server update` had removed. | every other server crashed | 4e431e7 | `PeersSurviveTheRemovalOfAServersSecondAddress` |
| Hosts adopted a server's addresses only when its process or state changed. | an added path gave no redundancy | 03a4160 | `HostsUseAnAddressThatIsAddedToARunningServer` |
| A deposed host sent its queued replies ([limiter](limiter.md)). | P4 broken | 1a299df | `DeposedHost` |
| A briefly full queue hid a miss ([unmet detection](unmet-detection.md)). | unreported misses | d120701 | `UnmetAgreement` |
| A store on tmpfs was opened with `O_DIRECT`, which older kernels refuse there. Not run on Linux 6.1. | no such server would start | 1107c3f | `StorageUsesDirectIoExceptOnTmpfs` |
| `EAGAIN` or `EINTR` in a completion counted as a device failure. | a healthy server would stop | 1107c3f | none: no test device produces them |
| A server adopted a peer's map that had fewer servers. Hosts already refused one. The wire fuzzer found it. | out-of-bounds read | the check is now shared | `fuzz.wire.map_with_fewer_servers`, under ASan |

The two address faults are one kind: state that is derived from a map field that can change. The
other readers of a server's addresses take them from the current map at each use.

## Faults in the tools and commands

| Fault | Effect | Test |
| --- | --- | --- |
| A paced burst's first arrival came after a fraction of the first listed size's interval. | Nearly idle disks asked for too much. In a model of 60 s of Dunvale's size mix: 2.68, 1.67 and 1.17 times a rate of 0.1, 0.4 and 2.3 units/s. With the remainder of a size-weighted interval, 1.00 for each. | `BurstShorterThanTheMeanIntervalHasTheNominalRate` |
| The checker kept a disk's first 16 runs of missed windows. | A later miss needed no event. | `CatchesUnreportedMissAfterManyReportedOnes` |
| The fencing check covered writes only. | A replaced owner's trim passed. | `CatchesTrimOfReplacedOwner` |
| A fault step's role, path, mode, speed and destination were not validated. | The error came after the whole workload, and `slow` without `speed` injected nothing. | `ScenarioTest.ErrorNamesTheKey` |
| A configuration error took the file's name from the reader and the line from the value. | An error in a scenario's base named the wrong file. | `ErrorInTheBaseNamesThatFile` |
| The bootstrap marker was removed before etcd was executed. | After installing a missing etcd, the member refused to start. | `test_missing_etcd_program_does_not_use_up_the_bootstrap` |
| A policy change without options succeeded. An API path with a space was reported as a missing leader. `flowdisk server` did not name its subcommands. | misleading results | `test_bad_input_is_named_and_changes_nothing` |
| `cluster wipe` kept a store file outside the state directory. | The server returned with its data. | `test_wipe_removes_a_store_file_outside_the_state_directory` |
| The dashboard kept a detached disk selected. | The chart stayed empty. | `test_dashboard_with_12000_disks` |

Of 97 retyped or re-encoded variants of a cluster file, a client file, a policy and a scenario, 57 gave the expected
result and 40 were refused with their cause. A search for repeated lines found only two identical runs, of 7 and 9 lines. Reading found
that the load generator repeated the paging of `event list` and the polling of `wait`; it now calls them.

## Tests that depended on timing

`test_malformed_frame_is_closed_with_a_logged_cause` failed once because the manager closed the connection without a
log line. The first guess was the test's use of a running host's name. That was one of two causes:

| The name's agent | Nagle's algorithm | Closed without a log line |
| --- | --- | --- |
| runs | on, as in the test | 4 of 80 |
| is stopped | on | 0 of 40 |
| runs or is stopped | off | 80 of 80 |

The real agent's reconnect replaced the test's connection. Besides, a new connection waits up to 20 ms for the greeting,
and an error in that time was not logged. The test passed only because a delayed acknowledgement held its frame for
40 ms. The manager now logs both cases (5dd2c80). The test uses a stopped host's name, sends before and after the
greeting, and matches only new log lines that name that host.

| Other test | Assumption | Change |
| --- | --- | --- |
| The packaged demo asserted P4. | The client is never late. Its limited disk reaches 100.00% of the limit, and with five pauses of 100 ms the client counted 100.04% and 100.12% in two runs of two. | `test_no_window_exceeds_the_limit` bounds each reply by its request's issue and completion, which holds at any delay. The shortest span is 5.04 s, so it detects an excess of 0.8%. |
| Live migration, which failed once with a panic of the guest | QEMU migrates memory correctly. Under TCG, 7.2 keeps stale TLB entries when it collects the dirty pages of a RAM block whose size is a multiple of 256 KiB. With qemu-nbd instead of flowdisk, 6 of 176 migrations crashed or hung the guest. | The guest has 8 KiB more memory, which selects QEMU's other code path: 0 of 190. |
| The kill of every process was followed at once by `cluster up`. | A killed process has released its lock. | It waits for the processes to end. |
| Every cluster fixture | `cluster up` returns a ready pool. After 20 s it accepts a degraded one. | The fixture waits until the pool is ready. |
| Another host's read had to fail with any status. | The group's epoch is current; a stale one passed too. | It expects the status of an unauthorized session. |

The end-to-end tests ran 17 times in random order on successive commits, on 20 cores at a load average of 34 to 91.
One run met the migration bug. Two failed because new alert rules had no test case yet. No unit test with real time failed.
Every test still assumes that no process stalls for 2 s, which would cause an eviction or an election.

## Tests that had been weakened

| Test | Finding |
| --- | --- |
| `tests/e2e/test_space.py` went from three servers to two | It hid the eviction of a healthy device, which 7c59b95 fixed. With three servers again it passed 5 of 5 runs at a load average above 50. `KeepsASlowedDeviceThatIsStillFast` fails without that fix. |
| `UnmetAgreement` allowed an event for any full queue | The allowance is removed, and so is the tolerance of silent misses. |
| The checker's stall goal per fault counts gaps between completions for unreserved disks | Kept: P3 excludes the time that a queue takes at its fair share, and the 10 s verdict still uses the oldest request. |
| The checker expects no event for a miss that ends while the client holds its requests during a move | Kept: no agent has seen those requests. It applies to the moved disks only. |
| The simulator's stall goals use the same measure | Kept, for the same reason. Both figures are published. |
| `ServerNetworkIsTheBottleneck` exempts the storm's onset, and its queue depth went from 32 to 64 | Restored ([network bottlenecks](qos-network.md)). |
| QoS simulator bounds that were loosened after failures: utilization during a rebuild from 0.93 to 0.92 and behind a host's network from 0.53 to 0.52; capacity tolerance from 6% to 10%; fairness as 10% of the mean over 29 s | The first three are restored. The fairness bound is **not restored**. |
| The simulator's 40-host tests use greedy disks of depth 8, and devices of 1,000 units/s for redirection | Restored in df87bba. At 500 units/s, one seed in 8 had stalled for 1.1 s ([failover stalls](failover-stalls.md)). |
| `UnmetReport.SlowServer` restores the device after 2.5 s | Kept: it asserts the same cause, and a longer slowdown now ends in an eviction, which has its own test. |

## Checked without a finding

- NBD: magic numbers, flags, option replies, metadata contexts, error codes, structured replies and
  disconnection.
- etcd: reads are linearizable, the pages of a range share one revision, a transaction with an unknown
  outcome is resolved through its condition, and transactions stay within 128 operations.
- io_uring: every flag exists in Linux 6.1, only the loop's thread enters the ring, and a multishot
  poll that ends is armed again.
- No role includes another.

## Open

- NBD requires that a range zeroed with `NO_HOLE`, or reported as allocated, never fails for lack of
  space. A log-structured store needs free space for every overwrite, so flowdisk cannot promise that.
