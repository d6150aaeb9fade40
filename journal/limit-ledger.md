# One ledger for an aggregated limit

## Problem

[Shares](aggregated-policies.md) gave each disk its own window, and the manager moved them. That caused three open bugs:

| Bug | Cause |
| --- | --- |
| [LIMIT-5](LIMIT-5-aggregated-excess.md): 256% of the limit | Requests above a share's window completed together. |
| [LIMIT-7](LIMIT-7-withheld-reservation.md): a reservation missed | A share moved in 0.5 to 2 s, and not at all from a silent host or without a manager. |
| [RESTORE-31](RESTORE-30-limit-after-restore.md): 200% | A restored catalog did not know a share that a host still had. |

Nine more had been fixed one by one, each with state of its own in `ShareBalancer`.

## Where the ledger lives

These were compared on paper. Only the last was built.

| Option | Verdict |
| --- | --- |
| One server, with tokens that expire after 100 ms, as first planned | An evicted server can keep granting, so the successor must wait for a lease, and then for a whole window: the last grant may have filled one. That is a stall of about 8.5 s at every crash and reboot. The expiry also costs 2% of the limit. |
| Two independent ledgers, and a token from each | Each can grant a large request that the other has no room for. They deadlock. |
| A durable ledger | A write on the path of every reply. |
| **The members of a placement group: one grants, and all record** | A host uses a token only after every member has recorded it, under the group's epoch. The member that stays knows the whole window, and continues at once. No server needs a lease. |

The member that has been in the group longest grants. A restart counts as a new join, which needed `Member.restart_epoch`: without it, a restart of all servers
exceeded 1,292 windows in `PrimaryFault`. A member that does not know the window waits for 6.1 s.

The host carries the grant to the other members in its next message. That costs a second round trip, but no protocol between servers.

### Two faults of the first version

| Find | Cause | Fix | After |
| --- | --- | --- | --- |
| FAIL-30, by an independent test (model-labelled): restarts in turn stalled a policy for 28 to 30 s | I had assumed that a member stays for 6 s. Each primary left before its wait had ended, and its successor began another. | While a member is that new, the primary's receipts carry its window in steps of 100 ms, and what is left of its own wait. Hosts relay them. | `RestartsInTurn`: 0.1 s, and 6.6 s after a restart of the whole pool |
| LIMIT-12's script: a read every 26.7 s instead of 23 s | A pause of the servers ended the accounts, and every request went to the end of the queue. | A draw carries its request's wait, which backdates the start tag. | `RequestsKeepTheirOrder*`: under 23 s, from over 38 s |

### When the wait starts (LIMIT-20)

The wait first counted from the member's own adoption of the map. Both previous members and a host can be cut off from that map, and keep granting. After 8 s of that,
a restart of one and a crash of the other made the substitute the primary, with its wait already over. `NewMemberWaitsUntilThePreviousMembersHaveStoppedGranting` measured 132% of the limit.

| Option | Verdict |
| --- | --- |
| Count from the member's promotion | A rebuild takes hours, and an idle policy passes no history meanwhile. |
| Let a host report that all members have answered | An idle policy has no host that asks, so its first request after any join would wait 6 s. |
| **Count from the copy of the fences, and answer no draw before** | A source sends them only in the present group epoch. Writes rely on the same proof that the earlier epochs have ended. |

A restarted full copy has that proof already. The stalls of `PrimaryFault` and `RestartsInTurn` keep their bounds.

### Two waits in turn (FAIL-31)

A run on processes stalled a policy for 12.1 s. Two restarts of all servers, 5.5 s apart, give the same 12.1 s in the simulator. The second successor cannot tell a predecessor that
was still waiting from one that has just granted a whole window to a host that is now silent. These options were compared on paper, and none was built:

| Option | Why not |
| --- | --- |
| Hosts keep the primary's promise to grant nothing before the end of its wait. | It helps only if the successor joins before that end. The observed stall is a crash just before it, and a join after it. |
| The primary also promises a slow start. | That moves the same edge by the length of the promise, and delays large requests by as much. |
| A marker in etcd before the first grant | The policy would stall whenever etcd has no quorum. |
| A marker in each member's store, with the boot's clock | It works within one boot, and would have to reach a substitute that has become the primary. It adds a stored format, and a rollback of the store would break P4 instead. |

In 59 seeds of 16 crashes and restarts of single servers, no stall exceeded 2.5 s. The double outage stays open as an expected failure. In both outages the policy's group has no running replica, so P3 does not cover them.

## What a token counts

A token counts against every window from its grant until the host reports that a client has read the reply, and for 5.015 s from then. Unused tokens are returned.
The lease can therefore be 1 s at no cost in throughput, and unread replies need no second mechanism.

Only replies need tokens. A request draws them while it runs, and a disk dispatches only while under 100 ms of the limit waits for a reply, which bounds a migration's drain.

## Large requests

The queue is ordered by finish tags, so that a small request does not wait for one large request of every disk.

A wrong guess was that this bounds the wait of small requests. Two requests of 32 MiB at a limit of 1,000 came up in a row, each waited a window for room, and a third disk stalled for 9.0 s.
Each further one would add 5 s. A request that has waited 1 s now passes a large one if that still has room within a window: 4.0 s.

Backlogged disks with equal requests have equal tags, so noise decided their order in each round: a refund of prefetched tokens missed a request that was already queued, and ties went by rounding and account id.
With 20 disks at 1 MiB, a round takes 14.4 s, but one disk waited 18.7 to 21.3 s in 12 seeds, above the test's bound of 19.4 s in 7. The test's own seed had hidden that, until it ran in store format 1.
The refund now reaches the queued request, and ties go by arrival: 14.4 to 14.5 s. The two changes were not measured apart.

A request above a window's budget pays in installments, in its disk's turns. Emptying the window around it, as a single disk's limiter does, would stall the other disks for 10 s.

## Results

Simulator, one run each, measured at the clients. The figures of the shares are from their journal entries.

| Case | Shares | Ledger |
| --- | --- | --- |
| one busy disk of three, lowest window, limit 1,000 | 961 | 992 |
| three on/off disks, mean: 8 KiB; 1 MiB | 718; 806 | 895; 970 |
| 20 disks with requests of 1 MiB, limit 200: highest window; mean | 256%; 96% (on processes) | 89.6%; 89.6%, which is seven requests |
| load moves every 2 s, reservation 1,000, limit 1,100, lowest window | every window missed | 1,087, with all managers down and a host that freezes |
| requests of 32 MiB on two disks, small ones on a third, limit 1,000 | not run | 234, 234 and 254 units/s; no window exceeded |
| stall when the granting server crashes, restarts or reboots; freezes | none | under 0.2 s; 1.1 s |

## Costs

- The policy stops while all members of its group are down, although most of its data is elsewhere. It waits 6 s after a restart of the whole pool.
- A lone request of an idle disk costs about four messages to each member.
- `ShareBalancer` stays, unreachable in a finalized pool, because hosts of 0.2.1 need shares. At the finalization each disk keeps its last share for 6 s, while the ledger learns the window.

## A record for the next agent (AGENT-4, LIMIT-19)

A disk's own limit needs no ledger, but the next agent process lacked two facts: a lower limit that its predecessor could not save, and whether a request above 32 MiB may be in the window.
Both now travel in the session's open request, and the servers return them to the next session. A change opens the session again; a large reply waits for that once.

The plan was to put them into the stored fence. The servers keep them in memory instead, because each open session repeats them to a server that restarts, and the store's formats stay as they are.
They are lost only if every server restarts while the agent is down, which is what remains of AGENT-4.
