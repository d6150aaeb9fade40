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

## Counting replies instead of completions

The audit found 8 unreported windows, up to 1.7% short, on a disk with a reservation of 300 and a limit of 400. The
record was gone. The detector counted the servers' completions, but up to 80 units of that disk, 5% of a window, can wait
in the host for the limiter or the ownership lease. `RepliesThatWaitForTheOwnershipLeaseCount` gives such a silent miss
with the same policy; that it was the audit's cause is a guess. Requests now count from arrival to reply (c084c4e).

That made waits for a limit visible, and each of these then gave false events:

| Input | Rule |
| --- | --- |
| a bandwidth cap below the reservation | the owed rate follows the window's request sizes, less one burst and two requests |
| the first 5 s of a flow | the window starts at its first interval, unless requests were resent after a restart |
| the end of a workload, or a gap between two (all 32 disks of `reservation-equals-limit`) | idle time is not owed |

In one of four runs on processes, 10 of 14 misses of one window, at most 0.21% short, still had no event. That is 10 ms,
the history's resolution. A disk at its limit is now held to 99.2%. Three more runs had no silent miss, of 6, but one
with no miss had 81 events at 99.0 to 99.2%. Those disks asked for more than they got, and P5 ranks silence as the worse error.

## Estimating the wait in a client afterwards

Extrapolating the mean rate has an error that grows with the length of a full queue. When the queue drains, the number
of requests that arrived meanwhile is known, and only their spread is not. Seeds 100 to 999 had five failures with
extrapolation: one silent miss and five false events. Their records were replayed with an even spread. The table has the
1,124 flows of the first two kinds without an overdue request in the host; 142 of them missed.

| Threshold of the estimated lag | 80 ms | 90 ms | 95 ms | 100 ms | 110 ms | 120 ms |
| --- | --- | --- | --- | --- | --- | --- |
| silent misses | 0 | 0 | 0 | 1 | 3 | 11 |
| false events | 10 | 2 | 0 | 0 | 0 | 0 |

The scheduler changed between the following sweeps, so they are not strictly comparable.

| Detector | Seeds | Silent misses | False events |
| --- | --- | --- | --- |
| even spread, 93 ms (71be89b) | 1,000 to 1,399 | 0 | 1 |
| the rule for backlogged intervals yields to it, for seed 596 | 1,400 to 1,799 | 2, paced at 98% | 2, closed loops |
| a flow paced near its reservation is also judged while its queue is full; 97 ms, for seed 596 | 1,800 to 2,399 | 2, Poisson | 0 |

The two closed loops were not examined. No threshold removes both errors: two clients with different arrival times can
send the same requests. `FullClientQueue` tests both errors without a scheduler, and fails with extrapolation.

## A host that dies

| Option | Verdict |
| --- | --- |
| send the first event at once, and correct its cause later | needs updates of stored events; not built |
| store unfinished events in the state file, the first at once | chosen; works without a manager |
| the manager calls each active reserved disk of a silent host unmet | false for a host that has only lost the manager; not built |
| the manager stores the last reported miss, and `reservation_unknown` | chosen |
| the state file has the time of the disk's last activity, and the next process's event starts there | chosen (e274810); costs a write every 2 s |

The manager accepted events only from a disk's current and previous host. A longer list would still have a bound, and
no entry for a deleted disk. Each attachment now has a token for the host, the disk and its name.

## Cumulative completions, and a queue that is full until a slot stays free

With the new rate control, paced disks ran near their queue depth, and 51 simulator cases gave 21 disks with an event and no
miss, and 3 runs of misses without an event (99%, 99% and 49% of the owed units). On 33 machines, every run of
`network-bound.toml` had 4 to 12 false events. The detector differed from the checker in three ways:

| Old rule | Error | New rule (cdb4947) |
| --- | --- | --- |
| one request is 100 ms late | the checker counts units, so a straggler is no miss | cumulative completions against the reference device |
| a queue is full by its mean depth and time at the maximum | a paced disk at depth 14.5 of 16 passes, and a closed loop on a busy host, seen at depth 2.3 of 4, does not | a queue has room once a slot stays free beyond a refill delay, which grows with the loop's lag |
| the idle latency is twice the minimum | too high in a pool without jitter | the lowest mean of 100 requests, if lower |

The time for which a queue counts as full depends on the refill delay. Paced disks asked for 95% of their reservation:

| Refill delay | Closed loops | Paced disks |
| --- | --- | --- |
| half of the latency | 0.99 to 1.00 | 0.83 to 0.95 |
| 0.15 of it | 0.90 to 1.00 | 0.72 to 0.90 |

No threshold separates them everywhere, so a disk is owed its reservation times that fraction. Wrong guesses, on 95 seeds of
`UnmetAgreement`, whose sockets delay by up to 1 ms:

| Variant | Seeds with a silent miss |
| --- | --- |
| one delay, a quarter of the previous 250 ms's latency | 16 or more, down to 90% |
| half for the end of a full period, a quarter for the fraction | 9, down to 91%: a period longer than the history was skipped |
| long periods restart, and early completions earn no credit | 3, down to 99.5% |
| the delay from each completion's own latency | 6, down to 95% |
| the delay from the highest latency of the last 10 to 20 ms (chosen) | 3, down to 99.5% |

On two unused seeds of 51 cases, no miss was silent and no event false. The scheduler changed meanwhile, so the onset's
stalls of about 100 ms, which had given events without a miss in the checker's steps, may only have become shorter.

The simulator hid one more fault. On processes at a load average of 47, two of three runs of `scenarios/cpu/` had a closed
loop at 87% and 62% without an event. A trace of another run showed a full fraction of 0.87, because the client and the agent
were descheduled. A silence of the client no longer counts against being a closed loop, and the agent's own lag never proves
room. The 62% did not recur in two runs, so that this was its cause is a guess. A client's own pause is still not reported.

## Causes from the time of due requests

`overcommitted` was the default. A host now sums where its due requests spent their time. `common_delay` cannot tell a
server's queue from that of a single host or a coordinator, because it is the median of the hosts' reports. Each server
therefore measures its own from the heartbeats of its peers, and its timer's lag tells the CPU from the network. In a CPU
overload the first version said `queue_depth`: the wait for the loop inside the server had counted as device time.
`SlowUnmetCause` has one overload for each of six bottlenecks.

## A closed loop with a slow client

Seed 153 of `UnmetAgreement` missed a window by 0.7% without an event. Its client takes 1 ms to refill a slot, so its queue
was full for 93% of the time, and the detector owed it only 95% of its reservation. Counting the whole refill delay as
full fixed that seed, and reported paced flows that got their rate: one at depth 2.94 of 3 looks the same. Only history
separates them. A flow that ran at 1.5 times its reservation within the last window is now owed all of it, less its pauses.
Seeds 1 to 159 pass.

## Demand per full period, instead of one verdict per window

A window counted as a closed loop only if its queue was full for 90% of the time since the client's last pause. Three special
cases had grown around that threshold: a client's pause time, a memory of a high rate, and a restart of the window after 50 ms
of idle time. `DetectorAgreement` runs seven kinds of client against a model pool and `tools/check`, without a cluster, and showed what they left.
Each period with a full queue now adds its own demand to the window, and the three cases are gone. Seeds 1,001 to 1,400 were first run after
the design was chosen; the later fixes saw them.

| Client | Misses | Silent before (worst window) | Silent after | False before | False after |
| --- | --- | --- | --- | --- | --- |
| closed loop | 201 | 1 (99.3%) | 0 | 0 | 0 |
| with pauses of its own | 218 | 13 (91.0%) | 2 (97.9%) | 0 | 0 |
| with idle periods | 230 | 17 (92.8%) | 0 | 45 | 50 |
| waits for its whole batch | 322 | 314 (19.7%) | 0 | 0 | 21 |
| paced evenly | 122 | 0 | 0 | 4 | 5 |
| Poisson | 119 | 0 | 0 | 4 | 14 |
| paced bursts | 273 | 83 (89.4%) | 2 (99.9%) | 20 | 66 |

Silent misses fell from 428 to 4, and false events rose from 73 to 156. P5 ranks silence as the worse error. A closed loop with idle periods
and a client with paced bursts send the same requests, and the checker excuses 100 ms only for the first.

| Step, on seeds 1 to 400 | Result |
| --- | --- |
| a slot counts as free only after the client has sent without filling it | batches: 317 silent to 0 |
| the whole refill delay counts as full | reports a flow paced at 85% with a steady depth of 2 to 3 |
| 40% of the delay instead | that flow passes, but 7 closed loops are silent, down to 83% |
| the whole delay ends a period, and the demand falls with the square of the time that is full by half of it (chosen) | both pass |
| a request is overdue after 100 ms if it trails the reference device by 10 ms, not by 100 ms | bursts: 26 silent to 7, and 37 false to 73. The checker counts a burst from the start of its step. |

Wrong guesses: the rule for bursts first counted a burst's first request as missing, and reported every 1 MiB request of a small reservation.
Judging a closed loop only from its start gave 34 false events for pausing clients, so the whole window must fall short too.
Taking every empty queue for the start of a burst reported 9 paced disks of depth 4 in ten runs of the simulator. A burst now follows 10 ms of idle time,
and none is reported. The pausing client's checker counts that client's own pauses, which the agent cannot see.

On a loaded machine, `faults/server-pause.toml` had closed loops that missed without an event in six runs of six, and in none of one more. They ran at 1.7 times
their reservation, so the windows that ended in the stall were met, and only later ones were not. A delay now counts in every window that contains it while the
client stays busy. A unit test with a pausing client reproduces that kind; that it was the cause of those six runs is a guess.

With 400 hosts, paced disks of depth 64 still missed by 1 to 3% without an event, in 2 to 4 runs of misses per run. A paced client that is often descheduled reproduces
that in the model: 24 of 121 misses were silent, down to 93%. Each pause ended the full period, and each piece took its own low rate for the demand.
Continuing a period across a pause with an empty queue left 23. Continuing it whenever a queue that was full for 20 ms is full again within 50 ms left 1, and raised the
false events from 3 to 7. With 5 and 90 ms none was silent, but Poisson clients had 54 false events instead of 15. This has not run on the machines.

Write-zeroes of 1 MiB got 411 of 2,000 per second without an event. Fifteen of the 16 requests waited in `RangeRunner`, and the detector saw a
depth of 1. The runner now reports how many wait.

## A cause needs evidence of saturation

The cause was the largest part of the slowest 250 ms. On busy machines that is some node's jitter, although only a deeper queue helps.
A named cause now needs a third of the time of all 7 s, and evidence: a server says that due work takes 70% of its limit, one server is slower
than the median server, or the host's delay is steady (a deviation below half of the mean) or its loop is starved. The rest is `queue_depth`.

A starved server was blamed on the host's network because only the delay that the server itself reported counted as the server's. Its
heartbeat's round trip can fit between two of its pauses: it reported 16 us while requests waited 20 ms. It now reports its loop's lag if
that is longer, and the host gives it any delay beyond the median server's.

## Random arrivals that lead the even spread

Seed 42 of `OverlapUnmetAgreement` missed one window by 3 of 1,261 units without an event. A Poisson client's arrivals clustered early in a full period:
the completions trailed them by about 112 ms, and the even spread gave 95 ms. Single requests took over 100 ms in the agent, but the detector saw only
cumulative completions. If a request's measured latency in the period exceeds 100 ms, the estimate now adds two standard deviations of the binomial
arrival count. It is a confidence bound, so a silent miss remains possible, and a disk with such a latency can get an event without a miss.

Of seeds 100 to 159, which were not used for tuning, seed 145 had a silent miss before, and none fails now. Estimating the latest part of a continued period
separately was a wrong guess: it gave 95 ms too. `DetectorAgreement` does not call `record_latency`, so it does not cover the bound.

## Closed loops on a saturated host (QOS-28, open)

In `ManyClosedLoopsOnASaturatedHostAreReported`, 8 of 16 disks get 95% of their reservation without an event. Each keeps 16 requests in flight with a latency of 21 ms, and the agent sees a mean depth of 8:
a reply waits for the loop's flush, and its successor for the next read. A slot is free for 10.5 ms, and counts as vacant after half of the refill delay of 15 ms, so the detector owes the disk only two thirds of its reservation.

| A slot is vacant after | Silent disks, seeds 1; 2 | Disks with a false event in `host-cpu/d16/r89/alive`, `light/host-cpu`, `onset/host-cpu` |
| --- | --- | --- |
| half of the refill delay (today) | 8; not run | 0, 0, 0 |
| half of the client's part, and all of the agent's | 0; 0 | 2, 4, 4 of 4 each |
| that, only while the host's budget is at its floor | 6; 11 | 0, 0, 0 |
| that, for a second after it was (commit 08a5e9f) | 2; 0 | 2, 4, 4 |

None was adopted: the budget holds a paced disk's latency near its bound, so by time alone that disk looks like a closed loop. The untried remedy counts polls instead of time. A slot is vacant only if the agent has
read the client's socket after it flushed the reply, and found nothing.
