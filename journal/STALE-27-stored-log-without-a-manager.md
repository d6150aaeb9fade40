# STALE-27: A restarted host read without the log that etcd had for it

- **Found by:** a test of [STALE-23](STALE-23-replay-log-losses.md)'s fix on real processes, `restarted_host_reads_before_its_stored_log.py`.
- **Symptom:** A host cannot save its state file, so the manager stores its writes at risk. The host loses power and starts while no manager answers. A rolled-back server then gives it older data.
- **Cause:** Only a manager read those keys, and P3 does not let a host wait for one.
- **Fix:** Every server keeps a copy of the stored logs, and returns a disk's batches in its open replies. The host imports them as if a manager had sent them. No group serves a read before its members have sent their last batch.
- **Tests:** `StoredLogReplay.*`, `LateStoredLog.*`, `ReplayTransfer.StoredLogOutlasts*` and `DroppedWrite.SurvivesInTheStoredLog*`.

## The first fix, and why it was replaced

In 38daeac7, a server read the disk's batches from etcd during an open and applied them itself, but only in its groups that had `needs_tombstones` or no complete member.
That was a second implementation of the replay, and it missed four cases that the host's handles:

| Case | Why the server missed it |
| --- | --- |
| The server cannot read etcd at the open. | It kept no copy. |
| A complete partner answers the open, and fails before the restarted store has been compared with it. | It applied the log once, and the group looked safe then. |
| The log had overflowed. | Only a host draws the verdict from a commit count. |
| The host starts after the partner has returned with the write in doubt. The session's repair may read the rolled-back copy. | The group looked safe again. This case was found only while the first three were fixed. |

The first fix had rejected the present design, because "it needs a new message on every route, and the host must hold its reads until the last batch". That was wrong: an open already
travels on every route, is repeated until it succeeds, and holds the reads. The batches are two fields of its reply.

Each of the four has a test that fails on that code. `check_write_replay.py` gave stale reads for the first on real processes, and none in four rounds with the present fix.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| A host without a log waits for a manager, or for the partner | Every power loss with a late server and no manager would stall disks, against P3. |
| A server refuses opens while it cannot read etcd | After a power loss with a late server, an agent could not restart during an outage of etcd. |
| The server compares its position with the stored log at its start | A host could then invalidate a store. A record also has no position, and the batch may arrive after that start. |
| The first fix with a cache, a second pass before each promotion, and a verdict on the server | Three mechanisms that repeat the host's, and still not the fourth case. |
| Servers poll only while the pool is degraded | A host that was cut off may report its log after the pool has healed. |
| **The servers cache the logs, and the host replays them** | |

A poll lists only the keys, and reads the values whose revision is new. A reply has about 256 KiB of batches, and each server begins at another batch, so 192 servers do not all send the same 16 MiB.
A server sends batches only after it has accepted the token, and the host filters the records as it does for a manager.

## Cost

From reading. No time was measured.

- One more etcd read per server and second, which is normally empty. A join waits for the first one.
- Each server holds all stored logs: normally none, and at most the manager's limit of 256 MiB. A join would have to read them all.
- While a group of the server may serve from an unchecked store, a session's first open waits for a poll. Concurrent opens share it. An outage of etcd then delays that open by 1 s.
- A host replays a stored batch at each new session, until a manager has deleted it.

## What remains

- **A limit:** etcd gets the batch after the servers' last poll, and then fails, as do the managers and the host. No reachable node has the batch. The [manual](../docs/protocol.md#an-undetectable-rollback) has the two histories.
  A shorter poll interval would only shrink that second. It also requires that the rolled-back server has joined before the batch was stored, and that the host did not reach it.
- **The open bug STALE-28:** the state file cannot be saved, no manager is reachable, a third server runs, and the host loses power over a second after the write's servers. The host could send its log to that server, so this is no limit.
  It was not built: a new session would have to wait for an unknown third server, or that server would need its own quota and cleanup in etcd.
  `HostWithoutAManager.*` shows the stale read with a power loss after 5 s, and none with a writable state file.
- **Promise D4 is stricter than the fault model,** which also excuses a later power loss of a host that could store its log nowhere. A sentence that added this exception to D4 weakened the promise, and was removed. The known issues state the difference.
