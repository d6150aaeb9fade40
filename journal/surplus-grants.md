# Grants of the surplus

Goal: greedy disks of equal weight within 10% across the pool, at no cost in utilization. All figures are from
`flowdisk-sim-qos`. A pair such as -46/+42 gives the slowest and the fastest disk's deviation from the mean, in percent.

## The problem

A grant was a cap, 25% above the fair share, that a host enforced while a server had a backlog. It had no measurable
effect, but no case needed it either: disks that are striped evenly over equal servers get equal shares from the servers'
fair queues. Three new families of cases do need it (a450d62):

- `hot-ranges`: half of the disks use only 128 KiB, and so have a turn at only some of the 8 servers.
- `shallow`: VMs with 16 small requests in flight, beside backups with 16 large ones.
- `unequal`: one server has 60% of the speed. Writers must use it, and readers can avoid it.

## Designs

One run each with seed 1. Rate control changed between some rows, so only large differences count.

| Design | Commit | hot-ranges/device | unequal/device | unequal/server-network | shallow/server-cpu |
| --- | --- | --- | --- | --- | --- |
| no grants | a450d62 | -46/+42 | -38/+37 | -39/+45 | -73/+79 |
| cap with 25% headroom, during a backlog | a450d62 | -46/+42 | -38/+58 | -43/+55 | -66/+71 |
| cap without headroom, during a backlog | 05cc236 | -40/+34 | -7/+43 | -32/+141 | -59/+70 |
| cap at all times | 05cc236 | -17/+5, 89% used | -2/+1, 87% used | -11/+10, 70% used | -35/+33 |
| weight by the flow's fraction at each server, no manager | b0dacda | -13/+8 | -8/+7 | -8/+12 | not run |
| weight raised while a flow lags its grant | b0dacda | -4/+5 | -11/+10 | -14/+13 | -81/+90 |
| weight and window, a budget per server | b0dacda | -1/+1 | -5/+4 | -14/+13 | -5/+7 |
| weight and window, the sum of the budgets | 8f9e3c9 | -1/+1 | -2/+2 | -9/+8 | -5/+6 |

A cap either leaves the bottleneck idle, or is lifted when the backlog ends, and then a few flows take all of the rest. A
weight cannot idle a server. It acts only in a fair queue, though, and at a saturated CPU the queue is in the sockets.
There a flow's rate follows its window, so a flow that leads its grant gets a smaller one.

The design without a manager is attractive, and would be the one to add if fairness had to survive an outage. It has no
signal for the window. Budgets per server gave too low a level, because they take the present steering of reads as fixed.

Charging a grant in policy units, and not in the units of the fragments, removed a bias of 10% against small unaligned
requests (-5/+6 to -2/+1 in `shallow/device`).

## What the grants gain

Seeds 201 to 203 at 11ce176, alive against `are_managers_dead=true`. With grants every window was met, and no stall
exceeded 0.7 s.

| Case | Without grants, % | With grants, % | Utilization without, % | With, % | Greedy units/s, with/without |
| --- | --- | --- | --- | --- | --- |
| hot-ranges/device | -57/+43, -40/+40, -54/+45 | -1/+1, -1/+1, -2/+2 | 96.4, 96.7, 96.2 | 93.5, 95.5, 95.4 | 0.98 |
| hot-ranges/server-cpu | -74/+71, -65/+68, -73/+73 | -17/+15, -8/+7, -23/+37 | 99.9, 99.9, 99.9 | 98.6, 99.8, 98.2 | 0.78 |
| hot-ranges/server-network | -58/+51, -39/+41, -61/+59 | -3/+10, -1/+1, -1/+9 | 99.9, 99.9, 99.9 | 98.8, 99.8, 99.3 | 1.01 |
| redirected/device | -1/+1, -1/+1, -1/+1 | -1/+1, -1/+1, -1/+1 | 98.2, 98.1, 98.0 | 97.9, 98.0, 98.1 | 1.00 |
| redirected/server-cpu | -1/+1, -0/+1, -1/+1 | -2/+4, -3/+6, -3/+4 | 99.9, 99.8, 99.7 | 99.9, 99.9, 99.9 | 1.04 |
| redirected/server-network | -0/+0, -1/+1, -1/+2 | -2/+2, -1/+1, -1/+1 | 99.9, 99.9, 99.8 | 99.6, 99.6, 99.8 | 1.00 |
| shallow/device | -5/+6, -5/+6, -5/+6 | -1/+1, -2/+1, -1/+0 | 94.1, 94.1, 94.0 | 93.8, 93.5, 93.7 | 0.99 |
| shallow/server-cpu | -69/+73, -69/+71, -67/+70 | -16/+25, -16/+24, -15/+23 | 99.9, 99.9, 99.9 | 99.9, 99.9, 99.9 | 0.80 |
| shallow/server-network | -9/+10, -9/+10, -9/+9 | -13/+4, -13/+7, -12/+6 | 99.9, 100.0, 99.9 | 99.9, 99.9, 99.9 | 1.00 |
| sizes/coordinator | -56/+141, -56/+139, -56/+140 | -35/+8, -31/+9, -37/+8 | 99.9, 99.9, 100.0 | 100.0, 99.9, 99.9 | 0.92 |
| sizes/device | -5/+6, -5/+6, -5/+6 | -1/+1, -1/+1, -1/+1 | 93.2, 93.2, 93.2 | 92.8, 93.3, 93.1 | 1.00 |
| sizes/host-cpu | -37/+30, -37/+27, -37/+31 | -12/+13, -16/+15, -17/+12 | 99.9, 99.9, 99.9 | 99.9, 99.9, 99.9 | 0.96 |
| sizes/host-network | -5/+8, -12/+13, -8/+12 | -1/+1, -2/+1, -3/+2 | 98.7, 97.3, 97.2 | 99.5, 99.4, 98.8 | 0.98 |
| sizes/server-cpu | -51/+96, -51/+93, -50/+88 | -19/+10, -13/+8, -18/+10 | 99.9, 100.0, 99.9 | 99.9, 99.9, 100.0 | 0.93 |
| sizes/server-network | -6/+5, -6/+5, -5/+5 | -1/+1, -1/+1, -1/+1 | 100.0, 100.0, 99.9 | 99.9, 99.9, 99.9 | 1.00 |
| unequal/device | -37/+36, -38/+37, -37/+36 | -1/+1, -1/+1, -1/+1 | 97.9, 97.6, 97.9 | 97.7, 97.5, 97.5 | 1.00 |
| unequal/server-cpu | -43/+44, -44/+46, -44/+47 | -6/+11, -5/+9, -5/+8 | 99.9, 99.9, 99.9 | 99.9, 99.9, 99.9 | 0.94 |
| unequal/server-network | -38/+38, -39/+38, -40/+39 | -4/+6, -3/+5, -4/+5 | 99.9, 99.9, 99.9 | 99.4, 99.4, 99.4 | 0.99 |
| network-bound | -4/+7, -4/+4, -4/+5 | -2/+4, -3/+4, -3/+3 | 99.8, 99.8, 99.8 | 99.5, 99.1, 99.2 | 0.93 |

**The goal is missed** at a saturated CPU (of servers, a host or a coordinator), and by 2 to 3 points in
`shallow/server-network`, where the grants make it worse. They gain nothing for redirected disks or in `network-bound`,
where they cost 7% of the surplus. At a CPU the total also falls because small requests cost more per unit. The utilization
of 93% in `sizes/device` and `shallow/device` omits the extra units of unaligned requests. With hot ranges, equal shares
cost 1 to 3 points, and cost 5.5 in two of the seeds 101 to 103: the striped disks wait for the hot servers.

With 89% reserved, a disk completes a few requests in 8 s. Over 60 s the six `*/d16/r89/alive` cases were within -6/+3
(seed 101, still with the threshold of 2 ms).

## When a server counts as congested

The first threshold was a queueing delay of 2 ms. I had not run `network-bound` before landing it. There, jitter and steal
time exceed 2 ms at any load, so small windows never reopened, the throughput fell, and the budget followed it down.

| Threshold | network-bound, greedy units/s | shallow/server-cpu | sizes/server-cpu | hot-ranges/server-cpu |
| --- | --- | --- | --- | --- |
| no grants | 119,000 | -69/+73 | -50/+94 | -73/+66 |
| 2 ms | 69,000 | -5/+6 | -1/+3 | -3/+2 |
| 2 ms, budget 10% higher | 86,000 | -16/+15 | -30/+12 | not run |
| 5 ms | 99,500 | -4/+8 | -10/+8 | -21/+9 |
| 7 ms | 107,000 | -6/+11 | -10/+10 | -13/+31 |
| 10 ms, chosen | 111,000 | -14/+24 | -17/+10 | -31/+61 |

I chose the surplus over fairness. A threshold above the delay that a server has without surplus might give both, and was
not tried. A likely cause of the remaining unfairness is that a node's median delay mixes both classes of connections: a
coordinator saw 1 ms while surplus waited 40 to 100 ms in its sockets, outside its fair queue.

A headroom on the reported budget was tried in parallel, at the threshold of 2 ms (seed 11, not committed). The factor applied
while a server was congested and its budget did not limit.

| Factor | 1 | 1.05 | 1.1 | 1.25 | 1.5 | 2 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `network-bound`, thousand units/s | 69 | 74 | 78 | 94 | 104 | 109 | 112 |
| `hot-ranges/server-cpu`, % | -1/+2 | -4/+1 | -6/+3 | -14/+6 | -19/+10 | -24/+15 | -47/+41 |

It is the same trade. The factor 1.5 was fairer at a CPU than the threshold of 10 ms, for 7% less surplus, and is worth more seeds.
A factor of 1.1 or 1.25 while the budget limits, too, gained 6% over 1.25 alone, and gave -31/+13% or worse in `sizes/server-cpu`.

## Other wrong guesses

- A coordinator's measured capacity limited its hosts' grants. Before saturated servers it measured only what these grants
  let through (-40/+39). It now counts only while no server is saturated.
- A host without reserved traffic took that wait in the sockets for its own queue, and throttled itself to 2% of its share,
  with stalls of 7 s. It now records no delay.
- A lag behind an old, high grant kept an incumbent at twice its share after a storm began. A change of the grant now cancels
  the part of the lag that it explains.

## Removals

Without a manager, seed 1 (59c11bf):

| Fair queue | shallow/server-network | Slowest disk in `SizesAndDepthsInALargeSurplus` | Longest latency of a nearly idle disk |
| --- | --- | --- | --- |
| a credit from a budget, between 16 and 256 units; turns by waiting time | -8/+9 | 0.955 | 7.8 s |
| no turns by waiting time | -8/+8 | not run | not run |
| nor a lower bound | not run | 0.955 | 24.7 s |
| no credit | -27/+27 | not run | not run |
| a fixed credit of 16 units, chosen | -10/+10 | 0.933 | 8.4 s |

The grant's burst, its minimum and its headroom went with the cap. The hosts' shares of each server went with the budgets per
server. The delay of the first allocation and the slower cycle for steady demand are gone too: with 12,000 flows the leader
used 6.0, 6.3 and 6.7% of a core on a busy machine. The bound on a flow's window at one server changed nothing in four cases
with 4 servers, where it does not bind. It stays, because I did not measure it with 16.
