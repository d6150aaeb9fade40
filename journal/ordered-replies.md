# Order the replies of overlapping writes, not their execution

## Problem

Since [VM-3](VM-3-resent-write.md), a connection's overlapping writes ran one at a time. Zipf writes lost 44% ([cost of the fixes](cost-of-the-fixes.md)), and [QOS-27](QOS-27-reservations-of-overlapping-requests.md) was blamed on it in part.
A prototype let such writes run together, and held each reply for the earlier ones. It named two gaps: the replies were held after the limiter, and after a crash a second connection could read W2, then the repetition of W1, then W2.

## Options for the second gap

| Option | Result |
| --- | --- |
| Other connections' reads wait for the recovered requests, as the prototype proposed. | Not built. The agent learns of them only when the writer is back, so a reader sees W2 before that. A second crash, or the end of the VM, between the two repetitions then leaves W1. A stored flag would close that, but a paused VM or holder would stall every reader. |
| Overlap only while the writer is the only connection. | Not built. A reader can connect after the crash. |
| Execute only the last of the waiting writes. | Not built. It has the same gap, and a chain of two, the usual case at depth 16, gains nothing. |
| **A repeated write carries the data of the last write of its run.** | Chosen. The value only moves forward, whenever the repetitions stop. No reader waits, and no format changes. |

W1 is then linearized just before W2, which is in flight too.

## What reading the code added

The prototype assumed that the backend keeps the order. It does not, and W1 can run again without any crash:

| Case | Handling |
| --- | --- |
| The flow puts small requests before large ones, and moves one that has waited ahead. | Only writes of up to 64 KiB form runs, and the flow lets none pass a queued write of its range. |
| A fence: W2 has succeeded, and W1 runs again in the next session. | `WriteRunTable` gives W1 the data of the latest write that was dispatched. |
| vhost-user retries W1 after `ENOSPC`, and W2 finds space. | W2 is retried after it. A held completion would bypass the limit. |
| A stop returns both to the ring, and a destination without the inflight region takes them as new. | It plans the ring's requests like repetitions. A run stays within one queue, because only that order migrates. |
| W2 fails first, and the guest reuses the buffer from which a repeated W1 takes its data. | W2's error waits for W1. I found this only when I reread the finished change. |
| A rollback to 0.2.1, which repeats W1 with its own data. | Runs form only in a finalized pool. |

Runs need equal ranges. With a partial overlap, W2 could get `ENOSPC` for its other sectors after W1 has stored a part of its data. With equal ranges the data is also one buffer reference, and no copy.

The replay log needs no change: each write of a run is logged with its own version, as consecutive writes are, and a server that has a newer version stores no marker.
An NBD client that must reconnect resends in its own order, which the [fault model](../docs/protocol.md#resent-nbd-writes) already covers.

## Checks

| Removed | Fails |
| --- | --- |
| the last write's data in a repetition | `WriteRun.IsNotUndoneByItsRepetitionAfterACrash` over both front ends; `WriteRuns.AreRepeatedWithTheirLastData`, also `AfterAMigration` |
| the same within one agent | `WriteRun.IsNotUndoneByItsRepetitionInTheNextSession`; `WriteRuns.KeepTheirOrderIfOnlyTheFirstWriteFindsNoSpace` |
| the order of the replies | `WriteRun.TakesOneRoundTripAndIsAnsweredInOrder` |

The random test `StaysLinearizableForReadersThroughCrashesAndLostReplies` passed with each of these removed. The anomaly needs a read between two repetitions, which only the directed tests arrange.
The history recorder rarely repeated a range, so it has the new profile `runs`.

The simulator passed 1,500 seeds from 42,000,000 with a temporary workload of mostly equal ranges (Zipf 2, bursts of up to 8), and 1,500 unchanged ones from 42,100,000.
The profile `runs` at seeds 41003 and 41004, 60 s each with both protocols, found no stale read or lost write. It did find a mistake in the fix of [VM-58](VM-58-overtaken-read.md).

## Gain

`benchmarks/compare.py tls=flowdisk --dir /dev/shm --jobs write write-zipf --runs 1`, with this change alone on bef0efe2: NBD, TLS, 16 cores of an idle 32-core virtual EPYC.
Three alternating runs of 10 s, each followed by a verified overwrite. The cells are the median and the range.

| 8 KiB writes | Before | After | Change |
| --- | --- | --- | --- |
| Zipf 1.2, per second | 51,600 (50,800 to 56,100) | 84,300 (84,000 to 93,900) | **+63%** |
| p99, ms | 56 (51 to 56) | 11.3 (10.0 to 11.3) | |
| p50, ms | 1.4 (1.3 to 1.4) | 5.9 (5.3 to 5.9) | The queue is now at the servers, as for uniform writes. |
| CPU us per request, all roles | 101 (92 to 106) | 82 (72 to 83) | |
| uniform, per second | 86,000 (82,100 to 93,000) | 83,600 (82,700 to 93,700) | within the noise |

vhost-user was not measured. A guest gains only for the writes of one queue.

**It does not fix QOS-27,** although we expected that. `SlowQosOverlapLimit` missed 226 windows, and 224 without the change. Its disks also read their hot blocks, and a read still ends a run; that this is the cause was not isolated.
