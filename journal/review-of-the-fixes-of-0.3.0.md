# Review of the fixes of lost data and wrong answers in 0.3.0

An independent test (model-labelled): each fix was read for a case of the same kind that it misses. Each find failed on unchanged programs, and its control held.
`tests/reproductions/cases.tsv` names the scripts.

| ID | After the fix of | What happens | Cause | Shown at |
| --- | --- | --- | --- | --- |
| MOVE-26 | VM-30, MOVE-3 | A migration's source crashes with a write applied and unanswered. The destination reads it, overwrites it and is detached. The restarted source repeats the write, and an acknowledged one is lost. | `revoke_writes` fails only the requests that the agent has when the attachment arrives. A late transfer, or a lost state file, puts the attachment first. | fc0b91b |
| STALE-21 | STALE-19 | After a plain restart of the agent, the connection that got the acknowledgement reads older data from a rolled-back server. So does a migration's destination. | The replay log is only in the agent's memory. The proof of impossibility covers neither case. | fc0b91b |
| MOVE-27 | MOVE-24 | A host is cut off together with two servers. `disk detach --force` succeeds, and 5 s later that host's write is acknowledged. | The command asks only the servers that are up. Two evicted ones still serve their common groups under the old map. | d9d5ea5 |
| RESTORE-41 | none; the recorder found it | A metadata restore ends the running migration of a disk that was once deleted and recovered. | The recovery reset the migration epoch, and the servers kept the higher one. | 004b6fa, d9d5ea5 |
| ADMIN-62 | ADMIN-60 | All writes of a guest on a migration's source fail, and its flow is `idle`, without an event. | The manager ignored the failures of a standby host. | 0505b4d |
| VM-57 | VM-54; the recorder found it | All writes of a process's newest connection fail. A regression: 004b6fa holds. | It inherits the age of a connection that the process dropped with a write in flight. An older open connection of that process then writes first, and outranks it. | be3df59, 44147e0 |

The scripts of the first five hold after ef160f6 (RESTORE-41), d81e4f7 (MOVE-27, also with two evictions in turn), 9c648c4 (MOVE-26, ADMIN-62) and 10c4d0b (STALE-21).
The [known issues](../docs/known-issues.md) say whether VM-57 is open.

## Without a find

| Fix | What was tried |
| --- | --- |
| VM-54 | The four original cases held. Its two remaining cases are in the known issues. |
| VM-30 | By reading: the order of transfers, deferred replies, a client that ends during a transfer. |
| STALE-19 | By reading, whether a replay can destroy data: an idle host keeps its last writes for long, but any other writer raises the attach epoch by two, which drops them. After STALE-21's fix, one run passed an old write's record between two hosts after a trim and a rebuild, and read zeros. |
| STALE-20, REPAIR-20 | Their original scripts held. Otherwise only read. |
| MOVE-25, FAIL-28, QOS-31, GROW-3, ADMIN-52, ADMIN-61 | Only read. Their journal entries state the limits that the code has. |

## A wrong guess

The first two scripts of MOVE-27 held, because their partition leaked: the isolated servers logged their own eviction within 2 s. A rule on the sender's group
misses replies, and the retransmissions of a closed socket. The script now marks each connection when it opens.
The recorder's `filter_packets` had the second leak: an isolated server learned the new map (1 of 1 run). With a rule on the ports of each existing connection it did not (2 of 2).
The runs up to seed 31006 had that leak.

## Recorded histories

`record_history.py` ran on four cores of a machine with a load of 20 to 165 on 32 cores. No run had a lost write, a stale read, an exceeded limit or a stall over 10 s.

| Commit | Profile, seed, seconds | Requests | Longest stall | Result |
| --- | --- | --- | --- | --- |
| fc0b91b | `hosts`, 31001, 90 | 68,048 | 6.7 s | 192 bytes not freed (RESTORE-41) |
| fc0b91b | `all`, 31002, 90 | 70,539 | 6.0 s | 96 bytes not freed (RESTORE-41) |
| fc0b91b | `degraded`, 31003, 90 | 69,035 | 9.1 s | 96 bytes not freed (RESTORE-41) |
| fc0b91b | `shared`, 31004, 60 | 22,047 | 7.2 s | passed |
| 0505b4d | `restarts`, 31005, 90 | 67,215 | 2.4 s | 96 bytes on every server: GROW-3's sequence number, which the check lacked. The same record passes the corrected check. |
| 0505b4d | `restore`, 31006, 60 | 50,239 | 2.1 s | The same, and health `ok` while a drained server was down, which the manual allows. No restore was drawn. |
| be3df59 | `restarts`, 31007, 90 | 64,929 | 7.0 s | passed |
| be3df59 | `all`, 31008, 90 | 67,585 | 4.0 s | passed |
| be3df59 | `degraded`, 31009, 90 | 58,758 | 5.8 s | passed |
| be3df59 | `power`, 31010, 70 | 22,997 | 4.0 s | passed |
| be3df59 | `stalls`, 31011, 90 | 93,587 | 2.0 s | **145 write errors** (VM-57) |
| 2ac842e | `restarts`, 31012, 90 | 66,187 | 5.4 s | passed |
| 2ac842e | `hosts`, 31013, 90 | 67,267 | 5.4 s | passed |
| 2ac842e | `restore`, 31014, 60, with `--faults restore,restore,kill,host_kill,host_holder,host_doubt` | 50,926 | 2.4 s | passed, with 10 restores |
| 44147e0 | `all`, 31015, 80 | 61,704 | 3.6 s | passed |
| 44147e0 | `membership`, 31016, 60, with `--faults drain,drain,kill,host_kill,host_holder` | 45,574 | 3.9 s | passed |

No failure was one of timing. After seeds 31007 and 31012, which kill a server every few seconds, full redundancy took 132 s, as the longest rejoin delay allows.
The profile `rates`, which checks reservations, was not run: on such a machine its misses would prove nothing.
