# STALE-37 and STALE-38: a late replay log protected only the disk's next owner

Found by the test of the fixes of [STALE-35](STALE-35-closed-handover-window.md) and [STALE-36](STALE-36-replay-skipped-in-sealed-layer.md), on processes (model-labelled). Release 0.3.0 has both.

Both start with the faults of STALE-35: a detachment, a crash of a server and of the manager, and a stopped agent. Then the partner crashes, and the first server returns from an older image. 7 or 8 of 24 blocks read as older data.

| Bug | Further trigger | Runs that fail | Cause, by reading |
| --- | --- | --- | --- |
| STALE-37 | A snapshot before the agent returns: `snapshot_before_late_log_reads_stale.py` | 4 of 4; 0 of 3 controls | The seal does not wait for the former host's log. Only the disk's next session replays it, and neither a snapshot's reader nor a clone gets it. |
| STALE-38 | Another host attaches and detaches the disk first: `second_handover_drops_late_log.py` | 2 of 2; 0 of 2 controls | `may_hand_over` accepts only the latest `previous_host`. `WriteReplayer` also drops a write from before the previous owner, which may have read the older data. |

A third case showed in the simulator while the options were compared: the next owner reads older data if the rollback precedes the former agent's return. No snapshot or second handover is needed.

## Fix

One invariant, in `ReleasedWriteTable`: **a log that may still be needed is on a host of the disk's record, or in etcd.** So the log is no longer late.

- The owner sends its log before the client report that lets a detachment commit, and the manager stores it first. The reply to any detachment waits for that too, which covers force and the agents of 0.3.0.
- A batch without a write at risk leaves etcd when its source has heard of the position records, when the pool has been settled for 5 to 10 s, or at the next owner's acknowledgement. The first was added after two tests that count etcd's keys had failed. A connected next owner has 1 to 2 s for that before the batch is stored, so a migration writes nothing to etcd.
- `server abandon` has only those two locations to check ([ADMIN-70](ADMIN-70-abandon-ignores-stored-log.md)).
- The manager accepts a late log from every host with an open window, not only from the latest one.

| Option | Why not |
| --- | --- |
| A seal waits while a former host with an open window is silent, and the record lists those hosts. | Designed first, not built. It leaves the third case, where a wait would break P3. After the loss of a machine with a host and a server, it also refuses the snapshots of all its VMs until the rebuild ends. |
| A detachment waits until the servers have recorded their positions. | Not built. After their crash it needs the storage in etcd anyway. |

[STALE-22](STALE-22-replay-log-ends-with-leader.md) rejected the storage at each release, because nearly every release had a log, and nothing deleted it. Since then an idle host learns of the position records and empties its log, and `HandoverWindow` tells when a log has become unnecessary.

## Cost

A detachment within about 0.5 s of a write, or while the servers cannot record their positions, has one more etcd write for each 4,096 logged writes, and a deletion later. No message or format changes.
At first each batch had a transaction of its own: an independent test took 3.4 to 3.8 s for the median of 100 concurrent detachments with a slow etcd, against 0.4 to 0.7 s for 0.3.0. The batches now share transactions, which did not remove that delay.
In alternating runs on busy cores, the median was 5.3, 4.9 and 3.3 s, and 5.5, 1.6 and 4.7 s before any log was stored (6324e461).
A count of etcd's revisions showed that 0.3.0 also needs two transactions in series for each detachment, and that the logs add 15 to 54 to those 200. The 0.4 to 0.7 s of 0.3.0 did not recur.
The first of the two is an empty commit that confirms the quorum. Consecutive detachments now share it (`CatalogWriter::confirm_quorum`, `ConcurrentDetachments.ShareTheirQuorumChecks`), which left 11 to 13 of 100.
In alternating runs on busy cores, the median was then 2.0, 3.5 and 4.6 s, against 6.4, 5.2 and 5.8 s before, and 5.9, 3.7 and 5.2 s for 0.3.0.
A manager of 0.3.0 passes such a batch on but does not delete its key. The next upgraded leader does.

## What remains

- The log of a host that was silent when it lost the disk is still late, as D4 allows.
- With force, or with an agent of 0.3.0, the log follows the commit. A leader that fails in between, before its reply, leaves the old gap.
- A detachment waits for etcd's backlog of logs for at most 3 s before its commit, and 5 s before its reply.
- Above 128 MiB in etcd, a log without a write at risk stays only on its host and in the leader's memory. The manager logs a warning.

Tests: `DetachedLog.*`. Six of them read older data without the fix.
