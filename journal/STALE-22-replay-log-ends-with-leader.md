# STALE-22: The replay log ended with the leading manager, and in four other ways

- **Found by:** a review of the fix of [STALE-21](STALE-21-replay-log-ends-with-agent.md) (model-labelled): one case in the simulator, the others from reading.
- **Symptom:** All servers crash just after a write. One starts from an image without it, and its partner stays down. The disk then reads the older data if, before the replay:
  the leader changes while the disk is detached; the agent restarts with a deleted or full socket directory; a handover has over 16,384 unrecorded writes; or a migration's source cannot end its drain.
- **Cause:** The log had one volatile copy at a time. It travelled once, cut to 1 MiB, inside a status that a draining host never sends, and nobody acknowledged it.
- **Fix:** A holder forgets a write only after the next holder's acknowledgement, and a write whose servers have failed is made durable ([protocol](../docs/protocol.md#write-replay)).
  `ReplayHandover` is the host's part, and `ReleasedWriteTable` the manager's.
- **Test:** 12 tests of `ReplayHandover`, `ReplayTransfer` and `FullSocketDirectory`. Each gives a stale read with the libraries of f2b0da5. `ReleasedWriteTableTest.*` covers the manager's limits.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| A release waits until the servers have recorded their positions. | In the case that matters they have crashed, and never will. The detachment would wait for good, or time out and lose the log. Each migration would pause up to 250 ms longer. |
| A new owner without a log makes the members record their positions. | A rolled-back member records the position of its image, which proves nothing. |
| Every release stores its log in etcd. | Nearly every release has a log, because an idle host learns of no later record. A busy disk's is 2.5 MiB (computed, at 40,000 writes), so 800 detached disks would fill etcd's default quota. |
| The former owner only repeats its log to each leader. | It misses a host that is shut down after the detachment. This is still the rule for writes that are not at risk. |
| Map the log from the state directory. | A store to a page under writeback can block, so a hung root file system would stall every disk. |
| **Durable only while at risk: in the state file, and for a released disk in etcd.** | |

"At risk" is the existing test for a replay, with each unreachable server taken as restarted. A healthy pool thus writes nothing to etcd.
The state file also closes two cases that the fault model had excused: a later power loss of the writer's host, and one of the next owner.

## What went wrong on the way

- **An idle host notices a silent failure late.** Two new tests cut the host's power 1 s after the servers', and still read stale data: a route that has answered is not pinged for 1.5 s.
  The host now pings the servers of its newest write at the next two ticks. Pinging every server with an unrecorded write was rejected: with 192 servers it is up to 768 pings per second and host (computed).
- **The send queues were the next limit after 16,384.** A host drops messages above 4 MiB, and the manager closes a connection above 8 MiB. Batches now count toward neither. A window with acknowledgements
  would have added round trips to a migration's pause.
- **A full socket directory also emptied the handover,** because the export listed the mapped slots. The table is now in ordinary memory, and the file is its copy.

## Cost

From reading. No CPU time and no migration pause was measured.

- One more store of 64 bytes per write, and 64 bytes of memory per logged write.
- A timer of 250 ms in each agent, with one `fstat`. It scans the log only after a new map, while a server is unreachable or a write is at risk, or while the host has a standby disk or a released disk's writes.
- At most eight pings per second, host and route kind, after a write and only on a silent route.
- A handover sorts and hashes the disk's whole log, where it sorted it and sent the newest 16,384. It has no further round trip, and waits for no etcd write. The next owner saves its state once more, afterwards.
- In an outage, each save of the state file includes the writes at risk, at most 16 MiB.

## What remains

A [review](review-of-the-fault-model.md) lists parts of this as the open bugs STALE-23 and STALE-24.

- A host that loses its memory within a second of the servers, or is silent while another takes its disk, leaves [no witness](../docs/protocol.md#an-undetectable-rollback). A shorter tick would shrink that second, and only
  a durable write before each acknowledgement would remove it. A host counts as silent if its report misses the 2.2 s for which its successor waits for the leases.
- The log drops its oldest writes at 262,144, which needs an outage of etcd.
- The random runs still excuse every change of owner and every power loss of a host, so only the scripted tests check these cases.
