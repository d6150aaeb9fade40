# One server plans membership from everybody's reports

## Problem

Each server decided from its own view and raced the others for the map's key. Where views could differ, delays stood in for priorities: 2 s without a majority, 3 s per rank of
host reach, 4 s for a one-way fault, 5 s after lost large packets, and 2.5 s after a join. Every new network fault had added one, and four bugs remained that no delay could fix (below).
The race also did not scale. 96 server machines took 36 to over 70 s to start, with 730 to 800 map changes and up to 59 evictions of running servers.

## Design

[docs/membership.md](../docs/membership.md) has the rules. These were the choices.

### How reports travel

| Option | Verdict |
| --- | --- |
| Every server writes its report to etcd, and the committer polls | The first plan; rejected on paper. The metadata store has no watches or leases, so a crash would wait for a poll, or need a notice to the committer anyway. A new committer cannot tell a dead server's last report from a current one. A server without etcd could not report its stuck device. A domain's loss would be 180 writes. |
| Every reporter reads all reports, and the lowest commits | Rejected on paper: 180 readers of 180 reports, four times a second. |
| **Reports go up a tree of the servers' own links, and only the roots use etcd** | Chosen. An ordinary failover costs one message more than before and no etcd call more. A report's age is its arrival time. Votes that have arrived over links prove that the voters are connected. The tree also carries maps and statuses. |

The committer is the root: the lowest index that can commit, by each server's own heartbeats. There is no election and no takeover timer. A parent is dropped after 625 ms, before
it is suspected at 1.1 s, so the votes against a silent committer already go to its successor. Two roots are harmless, because both use the compare-and-swap.

The order is the server index, not the ring of failure domains: indexes never change, so two servers with different maps cannot take each other for their parent.
They can when their views of `can_commit` differ, which is why a server forwards each report only once.

### What the planner decides

Votes still evict an ordinary silent server, because waiting for its report would add 2 s to every failover. Everything else waits for one constant, `kLinkSettlingTime`, and is then decided
by outcome: compute the map for each side, and count the pairs of a host and a group that it serves. That one rule replaces the ranks, the echo counts, the self-diagnosis of lost
packets and the exemption beyond a partition.

Three things looked natural and were wrong, by reasoning before any run:

- **Counting votes from etcd.** In an outage of all storage networks, two isolated servers' reports outvote the third. Only reports from the own tree are votes.
- **Letting a server that is down evict.** Servers without a broken link publish nothing, so an isolated candidate would see a dead pool. It joins instead, which makes them report.
- **Reading a missing report as a healed link.** The server that listed a partition must ask for its end.

A batch is one map, not a chain of transitions. Each map in between would start group epochs that a later merge must cover, and 192 joins would copy the map 192 times.
A promotion is valid for one group revision, and a batch promotes one member per group, because a promotion changes what the other members must copy.

## What the tests found

The first run of 224 existing failover, partition, merge and stale-store tests had five failures, from three causes:

| Symptom | Cause | Change |
| --- | --- | --- |
| A server that dropped large packets, and a healthy one in the other rack, were evicted as "too slow". | I had dropped the rule that an unanswered probe is no latency, because the links would block a voluntary eviction. They appear later than the slowness. | A probe that is unanswered for 1 s never counts as slowness. |
| Two servers were evicted as a partition healed. | A report of 1 s before, from the other side, still had a link that the map had just stopped recording. | A link says whether it was recorded, and is obsolete when that ends. |
| With 800 ms per etcd call, a crashed server was never evicted. | The committer gave way after 500 ms, found itself no root when its read returned, and became the root again. | The timeout is also twice the previous read's latency. |

The whole suite and a search for tests that cut a server off from etcd found three more:

- A server that started 1 ms before its eviction for the start timeout had its heartbeat answered, and a limited disk then waited for its whole window again (`LateServer` at 6,000 ms).
  A new process now withdraws the votes against its predecessor for 750 ms, once. A start in the 2 ms between the plan and the hosts' next open still has that effect, as it had before.
- A running server that could not reach etcd could now rejoin through the committer, and would then never learn of a revocation. No test failed. It now offers to join only after a recent read of its own.
- Two tests held back a map or a promotion by means that no longer did: a filter on whole maps, and one server's link to etcd. They now also filter differences, and cut every server off.

With hosts that open connections on demand, FAIL-26's test failed again at one of six seeds: the rack with fewer hosts stayed. Idle hosts seem to need over 2 s to find a forwarded route past lost large packets (not traced further).
A server with a lossy link and a missing host now settles after 4 s, the time that 0.2.1 allowed for the same counts. So one constant was not enough.

On processes, 18 of 20 scripts of earlier network faults held, and one had an outdated set-up. FAIL-17 had returned: a machine that accepts no connection still sends heartbeats, and reports only after 3.5 s.
The planner assumed that it reached every host, and the healthy machine evicted itself. The simulator had no test of that fault. A server without a report now counts only if the hosts reach it.
That machine's two servers then rejoined in turn, and stalled I/O for 14 s. An evicted server that no group needs now reports a one-way link too, and so stays out.
That exposed a wrong decision: a last copy that could not open connections evicted two healthy servers just before they reported it, because it could serve reads alone. It now waits 4 s for a neighbor that it hears.

`LinkMatrices` runs the planner to its fixed point for all 729 states of the six links between four machines (working, silent, lossy), with every consistent set of machines that hosts do not reach,
with one and two servers per machine, and with either end's committer first. It converges, never serves fewer groups than before, and serves all whenever a clique has a copy of each.

## The bugs

Independent tests (model-labelled) showed all but FAIL-26 on processes, where each stalled for the whole fault in 3 of 3 runs.

| Bug | Cause | Now | Test |
| --- | --- | --- | --- |
| FAIL-24: one of three servers is cut off from its peers, and keeps groups that cannot write | Hosts reached it, which exempted it from eviction. | A merge is worth 3 and a lone member 1, so it is evicted and stays out. | `FaultAfterEviction.AServerThatIsCutOff*` |
| FAIL-25: writes wait for a lossy server during another's rejoin delay | No substitute was up, and the healthy server was not needed. | A healthy server offers to join on standby, and enters in the eviction's map. | `FaultAfterEviction.AServerThatDropsLarge*` |
| [FAIL-26](FAIL-26-rack-with-most-hosts.md): a rack with most hosts evicts one with all | The first report won. | The counts are compared. | `Partition.ARackThatExchangesLargePacketsWithMostHosts*` |
| FAIL-27: a substitute on the same machine, for milliseconds, prevents a later merge | The eviction and the other machine's join were two maps. | They are one. | `FaultAfterEviction.ThreeMachines*` |

## Cost

The longest stall in `SlowFailover`, one simulated run each, with and without a manager. Other changes since 004b6fa are included, and heartbeat phases move a figure by up to 0.25 s. `scenarios/faults/` was not compared on processes.

| Fault | 004b6fa | With the planner |
| --- | --- | --- |
| crash, restart or failed sync | 0.04 to 0.05 s | 0.04 to 0.06 s |
| power loss, pause or partition | 1.10 to 1.35 s | 1.18 to 1.36 s |
| stuck device | 1.41 and 1.79 s | 1.60 and 1.82 s |
| device 100 times slower | 2.07 and 1.94 s | 1.82 and 2.06 s |

On processes, a rack that drops large packets stalled I/O for 5.4 and 6.5 s. The code grew, against the estimate of 700 lines for 1,300: the tree, the relays and the neighbors are new.

## The upgrade

None of the old rules had to stay. A server of 0.2.1 needs only heartbeats from everybody, with `suspects`, `device_problem` and `awaits_merges`, and then runs its own rules.
The committer builds a report from such a server's replies. The echo counts that 0.2.1 asks its peers for are gone, so during an upgrade it judges a rack's MTU fault by its own hosts alone.

## Room for planned restarts

A leave is one more field of `MembershipReport`, one more step of `plan_servers`, and one more list in `MembershipChange`. The planner sees all requests at once, so it can bound how many servers are out.
