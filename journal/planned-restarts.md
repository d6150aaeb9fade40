# A server steps aside without a rebuild

## Problem

Every stop was a failure (GROW-2). Substitutes began to copy the server's groups at once, up to 66 TiB for a machine, and discarded that minutes later.
A restart of 10 s without any write copied all of a server's data. Each restart also doubled the next rejoin delay.

## Options

| Option | Verdict |
| --- | --- |
| Keep the server a member, and let writes wait or go to one copy. | Breaks P3 or P1. |
| Delay every rebuild by some minutes. | A real failure then has one copy for longer, and small pools rebuild in less than that. |
| A flag that the operator sets beforehand and clears afterwards. | It is forgotten in both directions, and a reboot sets none. |
| **Leave as in a failover, and let the substitutes copy only the fences.** | Chosen. It adds no member state, and the existing merge with the returning server covers the loss of the partner. |

Commit b3f019b built the last option first. This port differs from it in four decisions.

| Decision | b3f019b | Now | Why |
| --- | --- | --- | --- |
| Who commits | the server itself, for up to 30 s in a large pool | the committer, from a field in the report | The servers of a machine leave in one map, and none competes for the etcd key. The committer also knows which partner is silent. |
| What defers a copy | a flag of the server, and the group's former member | `Group.absent_server` | The earlier rule deferred the copy even after the substitute had failed, which left the new writes with one copy until the timeout. A group's leave now ends unless each of its writes is on two servers that are up or on leave. |
| The timeout | each observer counted from when it saw the entry | a leave time in the map, which the committer advances | Repeated leaves must add up, or a dying drive stays the second copy for good. A restart of the observers no longer starts the count anew. |
| Space | all moves for space paused | a deferred copy needs no space | It is what the substitute stores, and needs no rule in the balancer. |

The leave time shrinks as fast in service. A reset after a fixed time of service was considered, but needs another flag in the report, and with the 120 s of the eviction count
a server could be out for 14 minutes in every 16.

`server plan-restart`, which took a machine out by command, is not ported. SIGTERM covers a reboot, and `server drain` ends a leave early.

The servers of a machine get SIGTERM milliseconds apart. With two machines, the first one's substitutes are the next to leave, so a holder on leave must count as a copy.

`cluster stop` now sends servers SIGINT unless it has `--planned`. About 30 tests and reproductions use it to start a rebuild, and would otherwise test something else.

## Results

In the simulator, with four machines of two servers of 1,000 units/s, each machine rebooted in turn for about 9.5 s. Four paced disks reserved 88% of what three machines deliver, beside four greedy disks.

| | Result |
| --- | --- |
| reservation windows, with no exemption | all met |
| longest wait of a reserved disk's request | under 0.07 s |
| missed writes of a machine; copied bytes | 50 to 51 MiB; 34 to 35 MiB, because some writes overwrote others. The machine stores 192 MiB. |
| catch-up at the rebuild's floor and share | 13 to 15 s |

A greedy disk's queue of 64 requests took up to 2.8 s to drain during a catch-up. The first version of the test counted that as a stall, which P3 does not.

3,024 seeds with leaves passed, in both store formats and 24 of them in large pools. They had 7,637 leaves, 690 of them of a slow server from some groups, and 1,536 ended in a rebuild.
781 runs ended with an old image after a leave. Of their 5,559 merges, 334 had disputed sectors.

On processes, the GROW-2 case copied 0 of the server's 204 MiB.
