# Detecting unmet reservations

## Problem

Every miss must be reported, and a disk that gets all it asks for must never be `unmet`. A host sees
only the requests that a client has sent. A client paced at 1,900 IOPS with 3 ms of latency and a
client stuck at depth 6 with the same latency look nearly the same. Against a reservation of 2,000
the first is met and the second is not.

## Rules

Each row changes one rule and runs `tests/simulation/unmet_report_test.cc`.

| Variant | Result |
| --- | --- |
| only "a request was 100 ms overdue" | no timely report of an overcommitted pool or of slow forwarders, where a bounded queue keeps the latency low |
| only "the queue was full for the window" | no timely report of a server failover, an agent restart, a paused host or a slow server |
| "latency above idle", without "the queue was full" | reports paced flows that get their rate in a storm |

A full queue was first defined as a mean depth of 85% of the maximum (1f91ef8). A paced flow with
30 ms of latency passes that test too, and had 21 false windows of 40. A closed loop also returns to
the *same* maximum in each interval, which separates the two.

## Agreement with the clients' record

On running processes, `scenarios/storm.toml` on a busy machine had events for only 2 of 47 runs of
missed windows. A queue that is full for part of a window met neither rule. `UnmetAgreement`
reproduces this: six kinds of client, up to 1 ms of socket delay each way, and one random slowdown of
all servers, judged by `tools/check`. Seeds 1 to 60, with 360 reserved flows:

| Detector | Silent misses (of 123) | Worst silent window | Events without a miss |
| --- | --- | --- | --- |
| full queue over the whole window (53b5087) | 18 | 60.5% | 1 |
| per 250 ms interval, with a lag estimate, from depth 8 | 6 | 84.1% | 5 |
| the same from depth 4 (963573e) | 1 | 98.9% | 5 |

On seeds 61 to 160, which were not used for tuning, the last had 3 silent misses of 237 (worst 99.0%)
and 10 events without a miss.

Some of those flows never waited 100 ms. They were paced at half their reservation and filled their
queue for one interval, and the lag estimate assumed that they asked for all of it. The first interval
now assumes the flow's mean rate. On seeds 1 to 160, with a later scheduler:

| | Silent misses (of 179) | Events without a miss (of 781) | of those, without a 100 ms delay |
| --- | --- | --- | --- |
| before | 7 | 50 | 6 |
| after | 8 | 47 | 3 |

The test was then relaxed to allow an event for any full queue, and it tolerated silent misses of 2%.
"These cannot be decided at the host" was a wrong guess. Every silent miss had a request that waited
over 100 ms, partly inside the client, in a full queue that did not span a whole interval.

The dispatches and completions of seeds 1 to 320 were recorded and replayed through each detector
(1,920 flows, of which 478 missed). The rows are cumulative:

| Detector | Silent misses | Events without a miss | of those, without a 100 ms delay |
| --- | --- | --- | --- |
| per interval only | 16 (worst 96.9%) | 63 | 3 |
| a wait in the client estimated per request, and windows searched in steps of 10 ms | 0 | 75 | 3 |
| the mean rate assumed for two backlogged intervals, unless the flow completes 1.5 times that (d120701) | 0 | 71 | 0 |
| the wait counted only for a request that fills the queue (b62f9fc) | 0 | 68 | 0 |

The two parts of the second row were not measured separately. The last row came from seeds 321 to 480,
where the gap between two batches passed for a wait twice. The test now allows no silent miss, and no
event for a queue that was merely full.

Seeds 481 to 640 were not used for tuning. Two fail, both with Poisson arrivals, which the estimate
takes for even ones: 596 has a silent miss, and 617 an event without a 100 ms delay.

## Causes

Until the path timeout, a paused server looks like a slow one, and the first event of a failover
said `slow_server`. The first event of a run now waits 700 ms. The manager's reservation scale was
tried as the sign of overcommitment, but a rise in network latency alone lowered it, which hid
`coordinator_capacity`. The servers' deadline lag is used instead.
