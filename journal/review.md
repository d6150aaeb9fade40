# Review of the code against its specifications

This review is model-labelled. It read the data path, the replication protocol, the runtime and most
of the manager and the store. It only sampled `src/cli`, `src/config` and `src/qos`, and did
not read `tools/` or `web/`.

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

## Tests that had been weakened

| Test | Finding |
| --- | --- |
| `tests/e2e/test_space.py` went from three servers to two | It hid the eviction of a healthy device, which 7c59b95 fixed. With three servers again it passed 5 of 5 runs at a load average above 50. `KeepsASlowedDeviceThatIsStillFast` fails without that fix. |
| `UnmetAgreement` allowed an event for any full queue | The allowance is removed, and so is the tolerance of silent misses. |
| The checker's stall goal per fault counts gaps between completions for unreserved disks | Kept: P3 excludes the time that a queue takes at its fair share, and the 10 s verdict still uses the oldest request. |
| The checker expects no event for a miss that ends while the client holds its requests during a move | Kept: no agent has seen those requests. It applies to the moved disks only. |
| The simulator's stall goals use the same measure | Kept, for the same reason. Both figures are published. |
| `ServerNetworkIsTheBottleneck` exempts the storm's onset, and its queue depth went from 32 to 64 | **Not restored.** It covers a known miss of P5 (`docs/qos.md`). |
| QoS simulator bounds that were loosened after failures: utilization during a rebuild from 0.93 to 0.92 and behind a host's network from 0.53 to 0.52; capacity tolerance from 6% to 10%; fairness as 10% of the mean over 29 s | **Not restored.** The product does not reach the first bounds. |
| The simulator's 40-host tests use greedy disks of depth 8, and devices of 1,000 units/s for redirection | **Not restored.** At 500 units/s, one seed in 8 stalled for 1.1 s. |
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
- No coordinator sets `CoordinatorReport.capacity_units`. The allocator can treat a coordinator as a
  bottleneck, but never does in production; only the hosts' congestion limiter divides it.
- The ownership lease can overlap the successor's first replies in two cases that need a server
  failure during the move: an evicted server renews it under its read lease, or the last group is
  fenced more than 1.2 s after the first. Neither is tested.
- The manager discards an unmet event from a host that is neither the disk's current nor its previous
  one.
