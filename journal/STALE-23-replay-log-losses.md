# STALE-23: A host that kept its power lost writes from its replay log

- **Found by:** a [review](review-of-the-fault-model.md) (model-labelled), and then in the simulator. The fourth case was found by reading during the fix.
- **Symptom:** A server starts from an image without a write while its partner is down, and the disk reads older data.

| Case | Fix | Test |
| --- | --- | --- |
| The agent ends within a second of the servers, and the socket directory is full or deleted. | A second copy in a System V segment | `ReplayLogLoss.*`, `ReplayLogStorageTest.*` |
| The state file cannot be saved, and the host then loses its memory. | The manager stores the writes at risk in etcd, as for a released disk. | `UnsavedReplayLog.*` |
| The log overflows during an outage of etcd. | It drops overwritten writes first. Of the others it keeps the highest commit count, and the map tells whether a restart has lost it. | `ReplayLogLoss.*Overflow*`, `DroppedWrite.*`, `FullReplayLog.*` |
| The agent stops just before the servers fail, and the host reboots later. | A stop saves the whole log in the state directory. | `ReplayLogLoss.HostReboots*` |

## Options

Only the chosen ones were built.

| Option | Why not |
| --- | --- |
| A memory file in the socket holder | It misses the end of both processes. The holder would need a transfer that works without the socket directory, and a rule for when to give up. |
| A file in `/dev/shm` | Any user can fill that file system too. |
| Without room in the file, acknowledge after a save or a record | A full directory would add up to 500 ms to each write. It does not cover a deletion. |
| Always report the writes at risk to the manager | Each loss of the pool's network would make 400 hosts write their logs to etcd. |
| Stop writing at the log's limit | An outage of etcd would stop busy hosts after seconds, against P3. |
| Spill the log to the state directory | 9 GB per hour at 40,000 writes/s (computed), which a handover would have to carry. |
| After an overflow, always wait for the partner | A power loss with one late server would then stall disks without any rollback. |
| Ask the restarted server for its position | It proves nothing after a second restart, or once a substitute has copied the image. The map's list does, and a restart that it no longer lists counts as a rollback. |

The host draws the verdict for its own disk alone, so it can invalidate no store. The map marks the groups that serve from an unchecked store.
An entry is per disk and server, not per group, which would take as many records as the log. After a rollback, the disk's reads therefore wait in all such groups.

## Cost

From reading. No CPU time was measured.

- One more store of 64 bytes per write, and as much shared memory as `.replay-log` has. An agent that is killed and never started again leaves its segment until a reboot.
- A stop with unrecorded writes takes one durable write, and waits for it for at most 1.5 s.
- At the limit, one pass with a hash table over the log per 65,536 writes.
- About 20 bytes in the map for each of a server's last two restarts.

## What remains

- A host that has lost its memory and could save no state file cannot wait for a manager (P3), so [the servers return its writes](STALE-27-stored-log-without-a-manager.md).
- A container whose IPC namespace ends with the agent has only `.replay-log`.

## Runs

With both this fix and [STALE-24](STALE-24-unnoticed-failure-of-an-earlier-write.md)'s, all 6,000 seeds passed: 4,000 from 45,000,000, and 1,000 each from 445,000,000 and 945,000,000.
So did 800 from 45,010,000 in a build whose log held 8 writes; 51 of them ended with a rollback. The random runs still excuse every power loss of a host and every change of owner.

## The dropped writes

The first fix made the reads wait, and left the restoration to the partner. That had five exceptions, in which the reads waited and then returned older data. `FullReplayLog.LosesNoWriteWhosePartnerWasASubstitute` was the expected failure.
Each is now closed for a host that has its log:

| The partner did not restore a write | Fix | Test |
| --- | --- | --- |
| of a group that it did not rejoin | The map lists the group's holders when it starts to rely on an unchecked store. A non-member runs the comparison of a synchronization without its copying, and then takes itself off the list. The reads, `needs_tombstones`, the group collector and the removal of a running server wait for that. | `FullReplayLog.*Substitute*` |
| that it held in doubt | The log drops a write only after a later write of data has carried a higher watermark to each of its servers. | `ReplayLogLoss.OverflowKeeps*`, `ReplayLogTest.DropsNoWriteAboveTheWatermark` |
| in a group with an accepted loss | A listed server may offer. It has held the group since the loss, and so has dropped any older copy ([STALE-17](STALE-17-old-copy-fills-holes.md)). | `FullReplayLog.LosesNoWriteAfterAnAcceptedLoss` |
| between merged tombstones | While the list is not empty, a sweep covers a disk's gaps only after a sparse trim, which a host with a suspicion never sends. | `FullReplayLog.LosesNoWriteBetween*` |
| whose sector a new session had rewritten | None needed: the session's repair reads wait like any read. | |

| Option, not built | Why not |
| --- | --- |
| The host rebuilds the dropped entries from every server's extent lists, and replays them. This was the earlier plan. | The host may be late. By then a substitute has dropped its copy, or a member has discarded its write in doubt. The partner is never late for its own copy. The host would also need the exact set of acknowledged sequences. |
| A former substitute rejoins the group until it is complete | It would copy the whole group after every power loss, and a full or slow one would block the group's writes. |
| No gap is merged while the list is not empty | Trims would again fill a store for as long as a server is down ([SPACE-21](SPACE-21-scattered-trims.md)). |
| The host confirms its writes by a message with a durable reply before it drops them | A new round trip at the log's limit, for the one case of a write that waits. Its disk is stalled then anyway. |

Costs, from reading:

- 4 to 8 bytes in the map for each group with an unchecked store, and a comparison and a map for each former substitute that returns. `needs_tombstones` lasts that much longer.
- 8 bytes per logged write, and a second hash table in the pass at the limit. The last writes of each disk to each group may stay in the log.
- While the log is over its limit, a disk with one waiting write stops after 1,024 further ones. Otherwise the log would have no bound (`FullReplayLog.BoundsTheWrites*`).
- The reads now wait only for the group's own listed servers. Before, they waited for every server of the pool.

Still assumed, from reading:

- The partner's copy survives. If it is wiped or removed, both copies are destroyed. The host does not know the sectors, so it logs an error and reads the older data, where a logged write gives `EIO`.
  `LostPartner.*` has since shown that, as the open bug STALE-29: `server remove` and `server abandon` succeed without `--accept-data-loss` once the logged writes' sectors have been overwritten.
- The write that carries the higher watermark starts a commit. It does not if a backfilling partner has just copied it. The confirmation is then durable only with that server's next commit.
- No second rollback removes a restored write before the position is recorded, which the restoration starts at once.

The simulator tests in the table fail on the code before this fix. With it and [STALE-27](STALE-27-stored-log-without-a-manager.md)'s, 2,900 seeds passed: 1,500 from 45,000,000, and 700 each from 445,000,000 and 945,000,000.
So did 5,260 with `FLOWDISK_TEST_TINY_REPLAY_LOG=1`. The last 2,260 of them also required that every list ends.
The seeds' final rollback starts from a balanced pool. In ced6cebd, it follows every seed, during an outage of etcd and with a substitute as the partner where there is one.
With the tiny log, all 2,600 such seeds passed: 500 from 47,000,000, 900 from 847,000,000, 700 from 1,047,000,000 and 500 from 1,847,000,000. Without the non-member's offer, 7 of the first 200 failed.

## STALE-25: a killed agent that does not start again

An independent test found that this fix had moved one case into the fault model: the agent and the servers are killed together, the host runs on without an agent, and then reboots. The log was in memory all that time.
The socket holder now saves it in the state directory when its agent ends. An `ExecStopPost` would have covered only systemd.

The first design had a race: a holder that saves after the next agent has loaded leaves a file that no process removes, and a start months later would import it. Both now lock the state directory.
The state file's own lock would not do, because an agent that waits over 1 s for it does not start. A restart after a kill now waits for one durable write; that was not timed.
