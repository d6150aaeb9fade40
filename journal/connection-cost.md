# A host's cost does not depend on the number of servers (GROW-1)

## Problem

At 004b6fa a host had four connections to each server, pinged two of them every 2 s, and got every notice on all four. In `scenarios/local-fleet.toml`
(400 agents and 16 servers on 32 cores) two of three starts never served the load. 99 agents that started together opened about 200,000 connections in 100 s where 6,435 were needed.

Three rules fed that overload. A route closed after 3 s without an answer, also in the middle of its handshake. It was opened again at once. And from 1 s on, a forwarder was added every
400 ms, at two more handshakes each. The simulator had passed all of it, because its handshakes were free.

## Design

[The manual](../docs/protocol.md#routes) has the rules. The reasons:

- **Convergence comes from not abandoning work.** If no handshake is replaced and none is added, the total is fixed and a FIFO queue finishes it. The network therefore tells its callers whether the
  peer's machine has accepted a connection (`is_handshaking`), and only its own timeout ends a handshake. A frozen peer, or a path that drops large packets, looks like a slow one. Waiting requests
  therefore get another route after 3 s, beside the first. That is a cost: a redirect to a frozen coordinator used to move on after 400 ms.
- **The limit of 64 handshakes is in the host, per first hop.** A limit in the socket layer was rejected on paper: 400 relays to one frozen server would hold all of a coordinator's slots.
- **Forwarders to a server that is not running are rationed per host.** Otherwise hosts that start before the servers keep the coordinators busy with handshakes. A firewall can refuse
  like a dead process, so one success lifts the ration for 3 s.
- **An idle connection costs memory, not CPU time,** once nothing is sent on it. Routes are therefore opened on demand and never closed for idleness.
- **One overdue ping proves nothing about a network.** It used to start a ping to every server, once a second, which grows with the overload that causes it. Now any answer on the same first hop
  refutes the suspicion, and two other servers are asked before all are. They are any two servers, not two machines, because a local pool has one machine. A dead machine of twelve servers can cause a needless round.
- **TCP keepalive replaces the servers' sweep** for idle direct connections. It was already on. A frozen host answers keepalives, so the sweep remains for a connection that owes a frame.
  Servers of 0.2.1 still close silent connections, so hosts ping every 10 s until the upgrade is finalized.
- **Watermarks and `follows_silence` are unchanged.** A watermark travels in a ping of its own, which a write causes.

## Results in the simulator

`connection_cost_test.cc`, with the routes and notices of 004b6fa and with the new ones. A handshake costs 100 ms at each end in the last four rows, which have 40 hosts and 4 servers.

| Measure | 004b6fa | Now |
| --- | --- | --- |
| frames per second between an idle host and 8; 32 servers | 12.8; 102.4 | 8; 8.4 (one map request) |
| its frames in the second after the crash of one of 24 servers | 94 | at most 20 |
| handshakes in 20 s after idle hosts start together; 200 are needed | 2,828 | 200 |
| the same with one busy disk each | 2,946 | 517 |
| their longest stall | over 19 s | under 10 s |
| handshakes in 5 s while no server runs | 1,480 | at most 440 |

## Results on processes

These ran on an otherwise idle virtual machine with 32 cores and `TMPDIR=/dev/shm`. a3f550f also has other changes since 004b6fa, and each figure includes those of the next section.

`benchmarks/fleet_start.py scenarios/local-fleet.toml`. 004b6fa ran only once, and converged that time; its launcher spreads the hosts' starts over several seconds.

| Measure | 004b6fa | a3f550f, five runs |
| --- | --- | --- |
| until `cluster up` returns, s | 16.4 | 6.5, 4.4, 4.7, 4.8, 6.0 |
| until 12,000 disks are attached and every host has written, s | 25.2 | 15.8, 12.8, 13.4, 13.9, 14.7 |
| idle cores: all; hosts; servers | 3.03; 1.52; 1.11 | 1.54 to 1.64; 0.69 to 0.73; 0.43 to 0.47 |
| from the start after a kill of all processes until every host has written, s | 15.6 | **10.4**, 8.6, 5.2, 6.6, 9.6 |

The goal for the last row is 10 s. It checks 24 writes to one disk of each host. With the new routes alone, the idle pool took 1.55 and 1.58 cores, and the last row was 12.7 and 13.5 s.
When all 400 hosts lost one network in the storm, reserved disks stalled for 0.46 s, and a backup for **2.8 s** (one run). Backups also wait 1.6 s after faults that do not concern them.
That run had standby routes. A failover without them was not measured: 3,200 handshakes at 1.4 ms per end would take 9 s of CPU time.

Sixteen scenarios of `scenarios/faults/` ran twice per build, alternately, eight at a time. That overloads the machine: both builds missed windows in nearly all of them, and exceeded up to five windows of a limit in
some, which was not traced. The table has the longest stall of any disk and of reserved disks, in seconds. `saturation` and `rebuild-at-85-percent` did not run.

| Scenario | 004b6fa | a3f550f |
| --- | --- | --- |
| `agent-restart` | 0.49 / 0.40, 0.55 / 0.46 | 0.42 / 0.33, 0.44 / 0.32 |
| `double-failure` | 2.32 / 1.27, 1.86 / 0.82 | 1.88 / 0.86, 1.39 / 0.76 |
| `failure-during-rebuild` | 1.69 / 1.18, 1.30 / 0.80 | 1.27 / 0.76, 1.80 / 0.75 |
| `flapping-server` | 1.44 / 1.30, 1.44 / 1.27 | 1.12 / 1.11, 1.88 / 1.28 |
| `forced-attach` | 6.75 / 2.94, 6.65 / 2.87 | 6.77 / 2.93, 6.79 / 2.96 |
| `manager-failover` | 0.40 / 0.09, 0.30 / 0.09 | 0.43 / 0.08, 0.26 / 0.07 |
| `path-loss` | 0.44 / 0.37, 0.41 / 0.41 | 0.38 / 0.38, 0.36 / 0.36 |
| `pool-crash` | 0.97 / 0.86, 0.97 / 0.80 | **1.48 / 1.28**, 0.97 / 0.79 |
| `redirect` | 0.70 / 0.45, 0.77 / 0.53 | 0.55 / 0.39, 0.64 / 0.48 |
| `server-crash` | 0.83 / 0.08, 0.67 / 0.13 | 0.69 / 0.09, 0.91 / 0.09 |
| `server-pause` | 1.43 / 1.17, 1.39 / 1.28 | 1.72 / 1.27, 1.39 / 1.10 |
| `server-pause-no-manager` | 1.28 / 1.28, 1.71 / 1.15 | 1.55 / 1.24, 1.75 / 1.27 |
| `stale-replica` | 0.75 / 0.17, 0.58 / 0.13 | 0.63 / 0.15, 0.81 / 0.12 |
| `stuck-device` | 2.54 / 1.74, 2.15 / 1.65 | 1.82 / 1.55, 1.90 / 1.34 |
| `triple-role` | 2.04 / 0.53, 2.29 / 0.52 | 1.83 / 0.46, 1.71 / **1.31** |
| `wipe-each-server` | 0.96 / 0.19, 0.63 / 0.17 | **1.15** / 0.14, **1.06** / 0.13 |

The bold stalls were not traced. In `pool-crash`, the ration of redirects is a suspect: a forwarder used to find a restarted server before the direct path's back-off ended.

`SlowServerCase.MeetsEveryWindowAfterTenSeconds/cpu40` missed 336 windows with the new routes on the tree of e0e35cc. It passes with the old routes on that tree, with the new ones on an earlier tree,
and after the later changes of the eviction. The cause was not traced.

## The next bottleneck

With the new routes, the whole of `local-fleet.toml` met **10.0 and 14.5%** of its windows, at 91.6 and 93.9% utilization and with stalls of at most 6.5 s. With devices of half the speed, and half the reserved disks,
it met 99.95% at 97.3% (one run, with a shorter workload). The limit is CPU time per request: about 107,000 device units/s take 11 cores in the servers and 11 in the agents, or 210 us per unit.
The kernel has over half of the busy samples, led by wake-ups, task switches and the copies into tmpfs. The servers' budgets then report a capacity of 102,000 of 120,000 units/s, and the pool is overcommitted.
The worst disks are those whose hosts also run a backup. A host's 2,000 requests per second go to 16 servers, so they rarely share a system call. The 28 s run above, at a3f550f, met 96.9%.

## Other costs that the profiles showed

**The key exchange.** A server spent 3.9, 4.5 and 4.4 ms on each handshake, although the operations of P-256 and X25519 add up to 0.5 ms. The test machine's OpenSSL configuration prefers
P-384, for which OpenSSL 3.0 has only generic code. With X25519 first it takes 1.4, 1.3 and 1.6 ms (alternating runs on a busy machine; CPU time of the handshake threads). OpenSSL's own default
is X25519, so **this gains nothing on a machine with the default configuration,** and it inflates any comparison with 004b6fa on the test machine.

**Opening sessions.** After a restart of 75 agents and 16 servers, `SessionOpener::review` had 32% of all samples. Each reply made it scan the disk's 480 unfenced groups, and a starting server refused each
disk every 50 ms. It now checks only the groups of the server that replied, and refusals back off to 800 ms: a server that cannot join gets under 12 opens per disk in 4 s instead of 80. The share fell to 13%,
most of it for the scan after each new map.

**The launcher** forked once per node, and spent 46% of its samples on copying page tables. It now uses `vfork`.

## Wrong guesses

- **"Only hosts with recent requests need the notice of a map change."** Ten cases of `Limit/LateServer` failed. A host that had waited 6 s for an eviction learned of it from its next ping, 170 ms late. The evicted server
  started in that gap, which cost a limited disk a wait of 6 s. Now any frame in the last 2 s counts. Every host's own pings then subscribe it to about eight servers.
- **"Handshakes are what is left of a restart."** Making them three times cheaper did not shorten the fleet's recovery (13.5 and 12.7 s before; 17.6 and 11.7 s after, on a noisier machine). The sessions and the launcher were.
- **"Established connections need a lower priority for the handshake threads."** Not built: the other host of the GROW-1 script waited 0.3 s without it, and a coordinator on one saturated core would
  then take far longer to accept redirected hosts.

## With the membership planner

Commit 44147e0, which lacks the larger reservation margin, alternated three times with 004b6fa on 32 cores and tmpfs. The hypervisor took 2 to 19 s from the runs of 004b6fa, and 15 to 159 s from the longer runs of 44147e0.

| Scenario | 004b6fa | 44147e0 |
| --- | --- | --- |
| `local-fleet`, windows met | not run | 52, 79, 48%; a3f550f had met 10 and 15% on another machine |
| `storm`, windows met | 99.89, 100, 100% | 100, 99.72, 100% |
| `pool-crash`, stall after the restart | 1.06, 1.01, 1.06 s | **1.95, 1.11, 1.19 s** |
| `triple-role`, stall after the first fault; its bound is 1 s | 1.12, 1.35, 1.54 s | 1.36, 1.73, 1.11 s |

P1 to P3 held in every run, and P4 wherever a disk had a limit. The fleet's longest stall was 7.3 s, and only 127 of its 224 runs of missed windows had an event. None of this is traced,
nor is the fleet's gain attributed to a change.

## Abandoned reads after a redirection

`SlowRedirection.SpreadsOverCoordinatorsSurvivesTheBusiestAndFailsBack` failed with a stall of 1.113 s on a disk without a reservation. The routes were not the cause: every server was redirected within about 0.5 s.
A read that moves to the other copy gets a new request ID, so no `ResendNotice` listed the old one. It stayed queued on the lost connection, ahead of the resent requests, and used the disk's fair share.
After a redirection the notice now also lists the calls that were cancelled while no route was responsive. The longest stalls at seeds 1 to 4 were 1.113, 0.713, 0.565 and 1.077 s, and are 0.719, 0.875, 0.785 and 0.605 s.
A notice of its own had no effect, because the server keeps only the latest one and purges in a later task. For the same reason, one of two simultaneous notices for different routes can still be lost.
Of seeds 1 to 16, five exceeded 1 s before and one does now. At seed 16, disk-19, whose host is not redirected, stalls for 1.065 s from 11.3 s. It also stalled before the change (from 32.0 s), which was not traced.
