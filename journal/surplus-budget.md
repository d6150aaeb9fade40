# One surplus budget per bottleneck

This replaces the limiter of [qos-congestion.md](qos-congestion.md) and [qos-network.md](qos-network.md).
[rate-control-removals.md](rate-control-removals.md) has each mechanism's gain.

## Problem

On 33 machines with 13% reserved, release 0.1.0 met 57.6% of the windows of `network-bound.toml`, while the backups took
173,000 units/s. Its limiter compared a delay with constants. What a disk can absorb is its depth divided by its
reservation, from 0.8 ms to seconds, so no constant fits. In the simulator with CPU cost
([simulator-physics.md](simulator-physics.md)), it passed 54 of 117 cases.

The prototype of `DESIGN.md` cut every server's surplus on any lateness. It met every window, and left the backups 16,000 to
58,000 units/s, where a fixed limit allowed 61,000.

## Design

The host computes, for each reserved flow, the latency that it has and the latency that it can afford. Each node measures
its own queueing delay, and holds that at what the strictest flow leaves for it. [docs/qos.md](../docs/qos.md) has the model.

I chose a delay target over additive increase and multiplicative decrease on a "late" bit for two reasons. A bit arrives
only once a flow has lost reservation, so the rate must oscillate across the point of harm. A bit also cannot say whose queue
caused the lateness, and a delay can: a node whose own delay is far below the flow's excess ignores that flow.

## Designs that lost

Each row's commit has the design. Figures are single runs in the simulator unless they say machines, and several
changes often share a commit.

| Commit | Design | Result | Cause, and what replaced it |
| --- | --- | --- | --- |
| 759959a | The signal is the lag of the reservation clock. | 100% on machines, with 3,694 units/s for the backups | That lag includes the credit for idle time, so a paced disk looks late for good. The meter counts only reservation that is lost while the depth is exhausted (f199a22). |
| 759959a | The ramp doubles in 60 ms. | 42 to 90% of windows with 400 hosts, and 900 ms without reserved service | Reports of a queue wait in that queue. The rate may now exceed its use by a quarter. |
| 759959a | Overdue jobs may take 20% in a burst. | 9 to 43% of windows with 40 writers of 1 MiB | They all became overdue in the same instant. A request now does so gradually over 6 s (799fc4e). |
| f199a22 | A job's whole time in the server counts as delay. | utilization of 87 to 91% with large requests | A job that waits for its own deadline is no queue. Only transit and service time count. |
| f199a22 | The idle delay is learned at all times. | 0% at depth 4 and 89% reserved | A standing queue became the baseline. It now rises only while the surplus is at its floor. |
| before a05d41b | Every late flow throttles. | One disk of depth 1 cut the utilization to 31 to 56%, and a drain timed out. | No surplus rate helps that disk. A flow that stays late becomes chronic, and then only forbids a real queue. |
| a05d41b | A flow is chronic after 1 s of lateness. | 63% behind a coordinator at depth 4 and 89% reserved | A flow that is catching up is late too. It must also stay under 95% of its rate. |
| before 1965eee | The host's delay is what its requests measure. | 24% at depth 4, 82% at depth 16, with the host's CPU as the bottleneck | The wait in the NBD socket precedes every timestamp. The lateness of a timer shows it. |
| 1965eee | The ramp never accelerates. | utilization of 84.5% in a storm's first 4 s | It now accelerates while no queue shows. |
| 1965eee | The loop's delay also counts into the flow's latency. | The backups of `network-bound` fell from 117,000 to between 50,000 and 74,000. | Servers were throttled for the hosts' pauses. It now counts only for the depth and for the host's own budget. |
| before f079fa5 | Urgency acts on the integral alone. | The rate recovered slowly after each pause. | It now scales the rate directly, and the integral moves at a bounded speed. |
| before 6b4ad33 | A flow starts with four fragments per server. | utilization of 29.8% with 400 hosts | Slow flows interleaved their requests, and all became overdue. The window starts at four fragments in all. |
| before 0b1d449 | Every host feeds its delay to its budget. | A host with only backups throttled itself. | It took the surplus connections' wait at the servers for its own queue. |

A least delay target of 0.3 ms instead of 0.4 ms gave 88.5% utilization instead of 94.3% beside a disk of depth 1. Removing
`kIoFlagAhead` raised a shallow disk's latency in a rebuild from under 4 s to 7.2 s, so it stays.

## Write credit

A budget at the server cannot shorten a queue of write payloads in front of it. A surplus write therefore sends its header
first, and the server's gate answers when it is that write's turn. The server can thus give a host nothing for as long as it
likes. A window of credit per host lost on paper: one fragment for each of 400 hosts is 25 MiB in flight. The cost is one
round trip, which an uncongested server waives for 2 units plus the host's recent rate.

## On separate machines

All runs of `network-bound.toml` used the same 33 virtual machines. Their speed varied from minute to minute, with 1 to 26%
of steal time on single servers, which dominates the differences between runs.

| Build | Runs | Windows met | Backups, thousand device units/s |
| --- | --- | --- | --- |
| first working build | 1 | 93.0%, with 26% steal on one server | 30 |
| four sets of gains | 4 | 100% | 142, 96, 129, 95 |
| the next build, four sets of gains, at up to 18% steal | 4 | 100% | 45, 74, 85, 61 |
| the same, managers dead, one slow host | 1 | 95.9% | 20 |
| later builds, two runs with the managers dead | 9 | 100% | 72 to 131 |

The gains that those runs varied made no difference beyond the noise, so the simplest stayed.

## Open

- With 400 hosts and a server CPU that spends 12 times the real cost on each message, 65% of windows are met. The surplus is at its floor
  there: credit requests and pings use the CPU. With real message costs, all are met.
- A flow that is just late holds the surplus, and with it a rebuild, at the floor for as long as its machine is that busy.
- The delay meter takes one median over priority and surplus connections.
