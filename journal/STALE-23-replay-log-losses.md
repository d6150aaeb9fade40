# STALE-23: A host that kept its power lost writes from its replay log

- **Found by:** a [review](review-of-the-fault-model.md) (model-labelled), and then in the simulator. The fourth case was found by reading during the fix.
- **Symptom:** A server starts from an image without a write while its partner is down, and the disk reads older data.

| Case | Fix | Test |
| --- | --- | --- |
| The agent ends within a second of the servers, and the socket directory is full or deleted. | A second copy in a System V segment | `ReplayLogLoss.*`, `ReplayLogStorageTest.*` |
| The state file cannot be saved, and the host then loses its memory. | The manager stores the writes at risk in etcd, as for a released disk. | `UnsavedReplayLog.*` |
| The log overflows during an outage of etcd. | It drops overwritten writes first. Of the others it keeps the highest commit count, and the map tells whether a restart has lost it. | `ReplayLogLoss.SlowOverflow*`, `DroppedWrite.*` |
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

The host draws the verdict for its own disk alone, so it can invalidate no store. `needs_tombstones` already marks the groups that serve from an unchecked store.
An entry is per disk and server, not per group, which would take as many records as the log. After a rollback, the disk's reads therefore wait in all such groups.

## Cost

From reading. No CPU time was measured.

- One more store of 64 bytes per write, and as much shared memory as `.replay-log` has. An agent that is killed and never started again leaves its segment until a reboot.
- A stop with unrecorded writes takes one durable write, and waits for it for at most 1.5 s.
- At the limit, one pass with a hash table over the log per 65,536 writes.
- About 20 bytes in the map for each of a server's last two restarts.

## What remains

- **A dropped write depends on the partner's restoration,** which has [exceptions](../docs/protocol.md#an-undetectable-rollback). In those, the reads wait for the partner and then return older data.
  This stays open: `FullReplayLog.LosesNoWriteWhosePartnerWasASubstitute` is the expected failure. A fix would make the servers take every newer version of that disk from any holder.
- A host that has lost its memory and could save no state file gets its writes back only when it reaches a manager. P3 does not let it wait for one, so [the servers apply them](STALE-27-stored-log-without-a-manager.md).
- A container whose IPC namespace ends with the agent has only `.replay-log`.

## Runs

With both this fix and [STALE-24](STALE-24-unnoticed-failure-of-an-earlier-write.md)'s, all 6,000 seeds passed: 4,000 from 45,000,000, and 1,000 each from 445,000,000 and 945,000,000.
So did 800 from 45,010,000 in a build whose log held 8 writes; 51 of them ended with a rollback. The random runs still excuse every power loss of a host and every change of owner.

## A design for the dropped writes

Nothing of this is built. An offer by a returning substitute would end only one of the five exceptions, and needs a state in the map, because the host releases its reads when all members are complete.

All five lack the same fact: which sectors the dropped writes had. The servers can supply it if the host vouches for the versions:

1. A dropped entry also keeps the highest version of its writes.
2. After a suspect verdict, the host asks every up server for its extents of that disk, in the groups with `needs_tombstones`, member or not.
3. It replays each version up to that bound and above the members' version, as if it were in its log. The reads wait as today, and also for this replay.

A server must then keep a former group's copy while the group has `needs_tombstones`, which costs space for as long as any server is down. The bound must exclude the writes that were never acknowledged,
or an extent in doubt would return after a read has missed it. It takes two new messages, and a change of the group collector that the seeds must check.

## STALE-25: a killed agent that does not start again

An independent test found that this fix had moved one case into the fault model: the agent and the servers are killed together, the host runs on without an agent, and then reboots. The log was in memory all that time.
The socket holder now saves it in the state directory when its agent ends. An `ExecStopPost` would have covered only systemd.

The first design had a race: a holder that saves after the next agent has loaded leaves a file that no process removes, and a start months later would import it. Both now lock the state directory.
The state file's own lock would not do, because an agent that waits over 1 s for it does not start. A restart after a kill now waits for one durable write; that was not timed.
