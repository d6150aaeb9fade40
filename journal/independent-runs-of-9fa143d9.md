# Independent runs of 9fa143d9, the release candidate of 0.3.0

Model-labelled tests of the unchanged programs as separate processes, by an author of none of the code. They ran on one shared machine of 32 cores, at a load average of 20 to 230.
They therefore show safety, and say little about reservations. [The audit's page](../docs/audit.md) describes the scripts.

## Result

No record of 9fa143d9 had a lost write, a stale read, a second writer, a changed snapshot or an exceeded limit.

| Promise | Checked by | Result |
| --- | --- | --- |
| P1 | every read of every record, and of each disk at the end, with power losses, wipes, old images and damage | Held. The open STALE-28 and STALE-29 were not run on processes. |
| P2 | the register check of each sector, the fencing of connections and hosts, and the arrival order | Held |
| P3 | errors and stalls of every client | **Broken** in the [cases below](#failures-at-9fa143d9) |
| P4 | the sliding windows of limits, caps and aggregated limits | Held: the fullest had 100.0%. |
| P5 | the audit, with a third of the capacity reserved | No miss in 7,230 windows that were not exempt. **154 exempt misses had no report,** all during the wipe of a host (QOS-40). |
| N1, N3, N5, S6 | snapshots, clones, exports and rollbacks against the record; the used bytes after a purge | Held |
| U1, U2, U10 | from 004b6fa and back under verified load, then up again, with power losses during the conversion | Held |

| Run at 9fa143d9 | Faults | Reads | Writes | Longest stall | Violations |
| --- | --- | --- | --- | --- | --- |
| `record_history.py --profile release --seed 9000 --duration 1800 --shape servers=5`: snapshots, planned restarts, format 2, and restarts of the agents over both protocols; 2,985 unsynchronized sectors lost | 858 | 1,077,634 | 593,035 | 6.1 s | SNAP-5 once. One of its eight disks [ended](#other-checks) after 7 minutes. |
| `record_history.py --profile snapshots --seed 9002 --duration 1200 --shape servers=4` | 562 | 403,929 | 280,233 | 2.6 s | none |
| 20 records of 60 to 200 s: seeds 901 (`restore`), 904 (`shared`), 5103 (`hosts`), and 9011 to 9027 with 17 other profiles | 761 | 767,108 | 377,480 | 6.6 s | `EPERM` at seed 9020 |
| `audit_with_power_losses.py --seed 91`, 449 s; 824 unsynchronized sectors lost | 34 | | | 8.4 s | one latency of 11.1 s; the misses without a report |

All 16 cases of 004b6fa's findings held, and so did every reproduction of a former loss, wrong answer or crash, the exact arrival order over both protocols, and 12 rounds of `check_write_replay.py`.
409 of the 443 reproductions ran to their end, in the order of their ranks; the rest have rank 4. Those of ranks 3 and 4 had the failures below, beside those of the known issues.

## Failures at 9fa143d9

| Run | What happened | Cause |
| --- | --- | --- |
| the long record | An export failed when the manager lost its leadership, printed a second line, and left its snapshot attached. | SNAP-5, by reading: its fix forces the detachment only after a lost NBD connection. |
| `restarts`, seed 9020 | A new NBD connection got `EPERM`. It was opened during a restart of the agent, by a process that still had a refused former writer. | VM-60, by reading: the agent took it for that one's reconnection. |
| the audit | One of 16 overlapping requests took 11.1 s, while all devices ran at 20% of their speed. Its disk never paused for over 2.9 s. | Not traced. Such requests wait for each other, each in an overloaded pool. |
| both scripts of FAIL-2 | I/O stalled for 19.5 s, and for over 40 s with 80 groups that waited for an isolated server. | Probably overload: both fell into one minute in which the load reached 210, and a request to a file on tmpfs took 1.7 s. In a second run both passed, as at 953cf9a1 beside them. |
| FAIL-9, FAIL-12 | Stalls of over 31 s and of 15.2 s | Overload, and no regression. Beside 953cf9a1, both builds failed FAIL-9 twice at a load of 220, and passed FAIL-12 twice. In the first run of FAIL-9, the groups had not moved back to both racks when its next fault began. |
| the three scripts of QOS-3 | Stalls of 17 to 50 s, in two runs at a load of 160 to 220 | Overload: reservations were 2 to 14 times the measured capacity. At a load of 95 they passed, with the same figures as 953cf9a1 beside them. |
| QOS-5, QOS-11, and QOS-7's restarted slow server | They missed windows, down to 60, 79 and 84%, at a load of 127 to 147. | Probably overload, without a control. They passed at 953cf9a1 at about half that load. |
| LIMIT-4's two crashes | A stall of 14.0 s | Overload: the script's restarts kept the agent down for 9.5 s instead of 3. Beside 953cf9a1, both had about 8 s. |
| SPACE-9's race | Its set-up failed. | The script expects a drain to last 10 s, and it ended sooner. A second run passed. |

## Finds

These came from the commits between 953cf9a1 and 9fa143d9.

| ID | What happened | Control | Cause | State |
| --- | --- | --- | --- | --- |
| C18 | After c785043a, 67 reads over NBD and 81 over vhost-user returned a later write in 20 restarts of the agent, and 345 sectors did so in a full pool. P2 held. | 0, 0 and 0 before it | A read that had its data ran again behind the later writes. The commit had added that exception to the promise. | Fixed in 9fa143d9: 0, 0 and 0. |
| SNAP-5 | An export that lost its agent and socket holder left the snapshot attached. | SIGINT left nothing. | It detached without force, and a restarted agent expects its clients back. | Fixed in a40cf01f, except for the case above. |
| QOS-40 | An agent's outage of 7 s had no `reservation_unmet` event. | It had one unless another client connected first. | Only a request within 100 ms of the first connection counted as resent. | Fixed in c157a29b, except after the loss of the state file. |
| VM-60 | The audit's client closed its NBD writer while the agent was down, wrote over vhost-user, and then got `EPERM` over NBD for 0.9 s. | none | By reading, the agent had not seen that close. | Open |
| none | `power_upgrade`, seed 12: `EPERM` for the newest writer, just after its host had gone back to 0.2.1 | none | By reading, VM-54 in that release | |

The recorder's check of the arrival order had passed c785043a in the profiles with restarts: it excuses a read that has waited 0.4 s, and its disks seldom had deep overlapping queues.
`check_arrival_order.py` lets no server fail, so it needs no such excuse.

## The fixes of stale reads

`check_write_replay.py` rolls a server back, and combines that with faults of the agent, its state file, its host, the manager and etcd.

| Commit | Rounds without a wrong read | Stale reads |
| --- | --- | --- |
| with 38daeac7 and e543c15f (STALE-26, part of STALE-27) | 135 | 5, all in STALE-27's then open case without etcd |
| control: the socket holder is killed too | 0 | 1 |
| control: 7fa8df56, a full log and a substitute as the partner (STALE-23) | 0 | 1 |
| f3a247c5, with the fixes of STALE-23 and STALE-27 | 89, of which 29 with a full log | 0 |

Two runs of the last row ended in their third overflow, when fio failed. Their snapshots had probably filled the pool, so the script now has larger devices.

## Other checks

| Check | Result |
| --- | --- |
| All 437 reproductions and the 16 cases of 004b6fa's findings, at 953cf9a1 | No port had undone a fix of a loss. 21 failed as the known issues said. So did REPAIR-11, with 2,692 of 2,700 blocks, and SPACE-3's variant `--idle`, which had to pass. Both have had a fix since. |
| `damaged_tls_records.py`, also against 004b6fa in both directions | The receiver closed each of 1,248 connections with a flipped, truncated, dropped, repeated or reordered record. No read was wrong. |
| A rehearsal of the long record for 1,500 s on three servers, at 953cf9a1 | No wrong data. It showed SNAP-5, and a stall of 13.4 s that status attributed to disputed sectors (FAIL-7). |

In all three runs of the profile `release`, the zeroing of its disk of 2 TiB exceeded the recorder's timeout of 120 s, which ended that disk's record. The timeout was not changed.
While every hole needs a tombstone, that zeroing takes 25 s in an idle pool, and these pools were saturated and kept failing. Slowness is the likely cause, but a hang is not excluded.
The same holds for one export of that disk in the rehearsal, which took over 90 s instead of 1 s.

## The check of freed space

An upgraded pool was [allowed](review-of-checks-after-3b422945.md#second-review) 0 to N second revocations for N migrated disks. The lower bound is now the number before the finalization, and a store that was wiped afterwards must have none.
The first version took the upper bound from etcd's current contents, and `upgrade` with seed 11 then had 11 entries for 10 disks. The events showed the eleventh: it had migrated, and `disk recover` of 0.2.1 had dropped that from etcd.
The recorder now samples etcd every second until the conversion has ended.

## Not checked

- Separate machines, real drives and their write caches. A power loss here discards the unsynchronized writes of a FUSE file. Only `check_write_replay.py` and the reproductions cut a host's power.
- Reservations near 90% of the capacity, latency, and any pool of more than a few servers.
- The Cinder and Nova drivers, the procedure for the loss of a site, and the promises that no reproduction or record covers, such as N9.
- The commits after 9fa143d9, except for two records with the four changes up to 06718d13: `release` for 300 s (seed 9100) and `power_upgrade` (9101). Neither had a violation.

## Earlier runs of the audit

The manual had these figures until now.

At commit 1c94634, a run of 929 s on one busy machine (seed 71) kept every promise through 94 faults, with 828,484 reads and
710,396 writes. It missed none of 14,933 windows, and its longest latency was 7.5 s. The three longer runs below used commit fe298af,
with the rate control of release 0.1.0.

| | One machine, seed 47 | One machine, seed 53 | 12 machines |
| --- | --- | --- | --- |
| duration | 1,833 s | 1,844 s | 460 s |
| faults; forced moves | 175; 15 | 171; 14 | 15; 29 |
| reads; acknowledged writes; writes in doubt | 1,634,958; 1,381,905; 7,052 | 1,585,441; 1,352,208; 7,106 | 443,447; 380,594; 1,665 |
| P1, P2 | held | held | held |
| P3: errors | none | none | none |
| P3: longest gap; longest latency | 6.0 s; 6.1 s | 6.0 s; 7.7 s | 2.2 s; 2.4 s |
| P4: fullest window | 100.0% | 100.0% | 100.0% |
| P5: windows missed, of those not exempt | **broken**: 37 of 26,479 | **broken**: 2 of 29,804 | 0 of 11,884 |
| missed windows without a report, exempt ones included | 0 of 6,369 | 0 of 7,005 | 0 of 828 |

P5 was broken in two episodes:

| Seed | Faults | Effect |
| --- | --- | --- |
| 47 | etcd was paused for 17 s, while one server was evicted and another's device ran at 25%. | Without a quorum, the first could not rejoin and the second could not be evicted. Two reserved disks fell to 68% of their reservation. |
| 53 | A killed server and a device at 25% had both recovered a few seconds earlier. | One disk was at most 0.5% short. The cause is unknown. |

The runs on one machine had 4 cores each of a shared virtual machine, normal priority, and data on tmpfs.
