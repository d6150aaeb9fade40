# Merging a former member with its successor

B fails, A fails while it is copying to C, and B returns. B has every write from before it left and C every write
since, so together they hold all acknowledged data. The starting design guessed that merging them is safe except for
ranges that B holds in doubt from a superseded session, and asked for a check in the simulator.

The first two sections describe the merge up to d64d0fd, during which the group waited. The rest describes the one that serves I/O.

## Verdict: unsafe as stated, safe with one more condition

The stated exception is needed. `RefuseUnsafeMergeOnFormerMember` leaves a write on B alone, lets a new owner read the
old value from A, and merges. Without the rule the write appears after that read.

It is not enough. The design assumed that C holds only writes from after it joined, which was true under its rule that
older records never win. The implementation dropped that rule (see `replication-protocol.md`), so C can hold an
unacknowledged write from an earlier membership that its backfill has not reached yet:

1. The members are A and C. A write reaches only C, and its host crashes.
2. C fails and B replaces it. A new owner reads the old value.
3. C returns as a third member. B fails, then A.
4. B returns and takes the newer version from C. The write appears after the read.

This came from reading the code, and `RefuseUnsafeMergeOnSuccessor` then reproduced it. 11,000 random seeds had not
found it. Since 5454a70 the merge is refused when the winning version, on either side, is in doubt and below the
higher of the two servers' fences. Equal versions need no refusal: one of the two was a member whenever a later
owner fenced the group, and listed the range.

## What a refusal costs

The whole group waits, not only the range. Marking the range as lost was considered. That turns a wait into `EIO`,
and A could not repair it later, since it holds another version. A refusal can also be needless: the later owner may
have opened its session after A failed, and so read nothing. Telling the two apart needs a map epoch in each stored
fence, which was not built.

The first sweeps showed the real price. In the 8 stuck runs that were examined (seeds 58, 89, 394, 676, 1109, 1139,
1223 and 1337, just before 2e622df), A had come back with an empty device after its partner had been evicted. The group
then waited forever, and with it every disk, although B and C were up. `server remove` refused, so the operator had no
way out. `server abandon` is that way out. It merges without the refusal, which keeps every acknowledged write and
gives up only the in-doubt clause of P2 for those ranges. It is not automatic, because an empty device is more often a
wrong mount than a lost disk.

The map used to forget the former member when its successor failed. It now keeps it until the group has two full
copies, so that `abandon --accept-data-loss` starts from the best remaining copy.

## Serving during the merge

At d64d0fd, one slow device and one crash stalled reads for 50 to 94 s, because B had to copy all that it had missed first. With a host
crash in the same moment, groups waited for A for good. The options below were settled by counterexample before any code ran, except
where a seed is named.

### How the map shows a merge

| Option | Verdict |
| --- | --- |
| Mark B complete, with a list of servers that it reads through | Old hosts would get the benefit unchanged. But an old server or manager that commits a map would remove a failed C, and a session could then fence the group without hearing of C's in-doubt writes. |
| Keep A as a full member that is down | An old release would take A for authoritative on its return, and drop the writes of the merge. |
| No full copy at all, and a `merge` field | Chosen. Old releases leave such a group alone, apart from their own blocking merge of A with a successor, which is still right. Old hosts wait, as they did. |

The first draft started the merge in the eviction's own commit. If B then failed before it had listed the disputes, the group waited for B
although A was back. So the base commits the start itself, after its list is durable. That costs one commit: 23 ms from the eviction to
the start in the simulator. It also removed a marker record, which had said whether the list was complete.

Former substitutes are valid only while `holdings_revision` equals the group's revision. An old release keeps unknown fields but does not
update them, and a stale entry would name a server that has dropped its data.

### How a read gets the newest version

Copying the range to B and then reading locally would have reused the read path. It costs a durable write per read, fails on a full B, and
races with the background copy on a disputed sector. The base instead compares versions and assembles the reply in memory. In the
rebuild's class, its fetches would have queued each read behind 256 units of background copy in a few percent of the
device. They carry the host's request instead, and are scheduled as that. The wait for another server is outside the device queue, where the
watchdog would have blamed B's device for it.

### Which in-doubt writes are disputed

The design proposed a map epoch in each stored fence, to show that the later owner came after A's failure. It does not cover the case that
matters most. When a machine with A and a host crashes, the agent is back and has opened its session on B and C *before* A's eviction, so
the fence has an epoch in which A is up, although the session has read nothing. It also keeps only the last session's epoch. Three other
facts replaced it, without a change of the store's format:

- **Watermarks travel with the fences.** Without them, the last writes before any crash of B are in doubt there, and every VM that restarts
  during B's outage has disputes. A test then showed that C never gets the watermark of a disk that is idle after B's crash, so hosts now
  send it to every server while one is down.
- **A server that has been a member since before the next session** has listed its in-doubt writes to every later owner.
- **The owner itself knows** that it has read nothing: its repair reads carry a flag.

A member also replaces its superseded in-doubt writes as soon as it has the fences. Otherwise the risk of a dispute would last as long as the
catch-up, and not milliseconds.

The disputes must be durable. Computed again after a restart of B, they would include writes that the merge has acknowledged, and A, which
lacks those, would erase them. A list in the map could reach 16 ranges for each of 12,000 disks after a crash of all hosts. It is stored as tombstones of a pseudo
group, which needs no new record and which old releases ignore.

A vote among all holders, which drops a write that only one of them has, was rejected for disputes: it shows that the write was never
acknowledged, but not which older version a client has seen.

### What the seeds found

| Seeds, at that time | Cause | Fix |
| --- | --- | --- |
| 242, 692, 800 | Witnesses were taken only from the holdings, which omit the epochs in which a group had one member. A lost write became `EIO`. | The earlier fallback to all servers stays. |
| 1330 | The base copied an arbiter's lost in-doubt write as a marker. | It goes through the lost-write resolver. |
| 76, 2011 | In a second merge no server is a full copy, so nothing could undo a lost write whose predecessor was in doubt too. | The resolver skips the versions that a cover of all epochs never had. A special case for arbiters fixed 76 only, and was removed. |

Seeds 7758 and 8637 stalled for 10.3 and 11.1 s in the run with failures in turn, and the scenario was at fault. A limited disk waits 5 s after
a crash of its host, and the same host crashed again before that wait had ended. The scenario now lets every disk complete a request before the next
failure. The bound is unchanged.

### Measurements

| Run | Result |
| --- | --- |
| `SlowMerge`: 3 servers of 1,000 units/s, 240 MiB written while B is out, then a reserved and a greedy disk | The merge takes 82 s. No window is missed, the reserved disk's highest latency is 19 ms, and the longest stall of the run is 1.0 s. |
| seeds 1 to 20,000, with 2,411 runs of failures in turn and 20,967 merges, of which 2,109 had disputes and 2,961 replaced another | 19,999 pass. In 16879 the holder check missed a lost marker that a write had replaced 1 ms before; it passes since the check looks at retained versions too. |
| 300 seeds with merged reads refused, as before this change | 24 fail. 38 of the 300 have failures in turn. |
| 600 seeds without the dispute rule | All pass. Only the scripted counterexamples show that rule's need. |
| real processes, 3 servers of 14,000 units/s on tmpfs: 5 GiB of old data, 15 GiB written while B is out, of which B misses 10 GiB; A is killed 4 s after B's restart | No group is unavailable 1 s later. Highest latencies at depth 16: 0.07 s for 8 KiB reads and writes, 0.10 s for 64 KiB reads, 0.43 s for 1 MiB reads. All 20 GiB verify while the copies go on; 55 groups are still degraded after 5 minutes. |

The real runs shared 32 cores at a load average of 90, so their times are upper bounds. A first attempt had stores that were too small: its writer got
`ENOSPC`, correctly, and the run was repeated.

Mixed pools ran once each on real processes, with 64 MiB written while B was out. All data verified, also after A's return and B's loss.

| Nodes of an older release | 50 more writes after A's crash |
| --- | --- |
| none | 0.7 s |
| A and the manager, d64d0fd | 0.6 s; that manager counts merging groups as unavailable |
| C, d64d0fd | 1.0 s |
| A and C, 0.1.0 | 0.5 s |
| B, 0.1.0 | 16.5 s, the blocking merge |
| the host, d64d0fd | 15.3 s, the end of the merge |

### Not done

- A group that once had a single member, because no other server was up, has a gap in its holdings and cannot merge. No write was acknowledged
  in the gap, but a session may have fenced the group on A alone, and B would have to prove that it has copied that fence.
- A merge with a true dispute is not promoted, so its group keeps one copy of the older data until A returns or is abandoned, and it cannot be
  replaced by another merge.
- A second merge with the same base would copy disputed writes over the state that it needs as an arbiter. It takes four failures within one merge.
