# One surplus budget per bottleneck

This replaces the limiter of [qos-congestion.md](qos-congestion.md) and [qos-network.md](qos-network.md).
[rate-control-removals.md](rate-control-removals.md) has each mechanism's gain.

## Problem

On 33 machines with 13% reserved, release 0.1.0 met 57.6% of the windows of `network-bound.toml`, while the backups took
173,000 units/s. Its limiter compared a delay with constants. What a disk can absorb is its depth divided by its
reservation, from 0.8 ms to seconds, so no constant fits. In the simulator with CPU cost
([simulator-physics.md](simulator-physics.md)), it passed 54 of 117 cases.

The starting design's prototype cut every server's surplus on any lateness. It met every window, and left the backups 16,000 to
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

At 11ce176, three runs met 92.2, 89.8 and 95.4% while one reserved disk's host lost 26 to 30% of its time. Only that disk
missed, and it held the backups at 16,000 to 37,000 units/s. Three runs five minutes later met 100%, with 120,000, 67,000 and
68,000. A fixed limit does not bisect cleanly on these machines: 1,500 met every window in one of four runs, and 2,000 in one of
three. Against the 82,000 of that one run, the three reach 146, 81 and 83%; against the 30,000 of the highest limit that never
missed (one run), over 200%.

## Open

**A pool near 90% reserved is worse than in the release.** `rebuild-at-85-percent.toml` of 6332a21 ran
alternately on six machines of 8 cores, which 20 servers nearly fill:

| Build | Windows met, % | Utilization, % | Longest stall, s |
| --- | --- | --- | --- |
| 6332a21 | 100, 97.2, 93.6, 96.6, 73.3, 100 | 96.5 to 98.4 | 1.9 to 2.6 |
| e2a4ad3 | 64.0, 88.4, 86.3, 91.7, 47.6, 92.9 | 88.9 to 92.9 | 5.5 to 6.7 |

Today's file, at depth 16 and with unaligned requests, has two modes. In one, only the closed loops miss, by 3%. In the other, the
paced disks fall seconds behind while the devices are 86 to 93% used, which suggests one hot server. Eight runs of 30 s for each
variant did not find the cause:

| Variant | Median of windows met, % | Range | Utilization, % |
| --- | --- | --- | --- |
| as it is | 45 | 0 to 94 | 86 to 92 |
| the floor waits 50 ms again, as before 2693268 | 54 | 0 to 91 | 87 to 90 |
| no surplus budget | 64 | 0 to 100 | 93 to 94 |
| both | 18 | 0 to 100 | 93 to 94 |

The budget costs 4 points of utilization there, for no gain that these runs can show, and the misses remain without it. Single runs with a
chronic threshold of 0.8 or 0, or with a smaller floor, showed no gain either.

The second mode is probably a lack of CPU time: the scenario uses about 8 cores, and it did not occur with 32 threads. The first mode
remains there, with 86.3% of the windows in both of two runs. **Its likely cause is read steering.** A saturated server gives 7.3% to the
floor, so its reserved fraction looks like its peers', and reads stay. Adding its deadline lag to the estimate (8c40cfd) met 100% in
both runs with the same seeds, and lowered the paced p99 from 24 and 31 ms to 12 and 14 ms. On 8 threads, with four runs at once, it met 0 and 2.4% against 0 and 4.0%.
Squaring the headroom, as the release does, met 0% there in both runs, and at most 0.1% together with the lag.

That commit is reverted for one reason: with it, `SlowUnmetCause` gets the cause `queue_depth` and a scale of 1 for an overload of all
devices. `CauseAnalyzer::diagnose_devices` takes a lag in the latest replies as the only sign of an overload. The other 1,126 tests
passed. Next, give that diagnosis another sign, restore the commit, and repeat `qos/slow-server.toml` and `storm.toml`.

**One slow CPU among 16** misses by up to 5% in 5 of 12 simulated runs. Two guesses were wrong. A chronic threshold of 0.85 or 0
changed nothing or made it worse. Overdue jobs may take 7.3% of the nominal rate, which is far above a slow CPU's, but basing that on
the throughput changed no miss, and stalled a disk for 62 s with 400 hosts.

- A flow that is just late holds the surplus, and with it a rebuild, at the floor for as long as its machine is that busy.
- The delay meter takes one median over priority and surplus connections, so surplus can queue outside the fair queue.
- The slices of an event loop bound surplus and block status. TLS handshakes and maintenance steps are as they were.
