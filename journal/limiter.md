# The limiter

## Problem

P4 bounds every sliding 5-second window of the client's completions, with no exemption for idle
time, stalls, restarts or a change of owner. A saturating flow should still get 99% of its limit.
That leaves 50 ms of slack per window for everything.

## What each part gains

Each row removes one part and runs `tests/simulation/limit_test.cc` (deterministic; limit 500 unless
noted). The figure is the highest window. With every part, no window is above 100%.

| Removed | Input | Result |
| --- | --- | --- |
| the ledger, which leaves a token bucket with 100 ms of burst | flood after idle time | 101.3% |
| | one request in 50 is 1 MiB / 8 MiB | 104.3% / 128.8% |
| the second stage, on replies | pause and 3 s path stall at depth 128 | 105.1%; 113.5% of a 2 MiB/s cap |
| dating replies from when the client reads them | client pauses of 20 ms to 6 s | 105.1% |
| the successor's wait for the lead | agent restart; largest request 512 B / 1 MiB / 8 MiB | 101.3% / 104.1% / 126.8% |
| the 10 ms burst of a reservation near its limit | reservation = limit of 100, 2,000 and 3,000 | 8 to 10 of 599 reservation windows missed per disk |

The budget is spread over 5.035 s, which gives 99.3% and tolerates 35 ms between a reply and the
client's timestamp.

## Wrong guesses

**"Budgets that start empty are enough for a restart."** The old process may have been ahead of its
rate by its burst and one request. That distance, as a time, is the *lead*. Three options:

| Option | Stall at a restart, limit 500 |
| --- | --- |
| wait one window | 5 s (by construction) |
| assume a 32 MiB request | 5 s; 2.2 s at a limit of 2,000 (by construction) |
| keep an upper bound of the lead in the state file | 0.16 s; 0.45 s after a 1 MiB request (simulator) |

The third is in use. It costs one write of the state file before the first reply that raises the
bound. The second remains for a predecessor that left no record. An unlimited disk stalls 0.05 s.

**"35 ms covers the client."** Ten minutes of `scenarios/faults/saturation.toml` at a load average
of 75 had 2,838 of 458,250 windows over the limit, at 101.6%: exactly one queue depth. A descheduled
client reads its replies together. Dating each reply from the client's next request needs no system
call, but would cost a client that submits in batches one batch per window (5% at depth 128 and limit
500, calculated), so it was not built. Instead the agent asks the socket (`SIOCOUTQ`) 10 ms after a
reply, and moves unread replies forward in the ledger (53b5087).

**"A separate accrual clock can carry credit over a raise."** Commit 1f91ef8 did that. A randomized
test that moves shares between two disks of an aggregated policy found a window of 5,029 units against
5,000: credit earned before the raise did not expire with its window. Since 0c1283a a start or a raise
enters the part of the past window that the disk did not own into the ledger. That removed a
mechanism, and the test passes. A lowered share is reported as enforced only after its lead has passed.

**"A deposed host can exceed the limit by little."** It restarted its budget after a stall, and then
sent its queued replies at the full rate beside its successor. At a limit of 10 and depth 128 the
highest window was 200% after a pause, and 198% with a partition alone (`DeposedHost`). Since 1a299df
a reply needs an *ownership lease*: a request that was sent less than 1 s ago has succeeded. Ordinary
traffic renews it. Otherwise the host sends a one-sector block status with a deadline. No window is
now above 100%. Failing the late replies would need no probe, but would break P3 for a host that
still owns the disk.

The successor waits for that lease, which adds 1 s. A forced attach finishes no request on the old
host, so its release timeout fell from 3 s to 0.5 s. Together they take the stall of a forced attach
from a paused host, at a limit of 500, from 8.04 s to 6.54 s (simulator). The cost: a live host that
needs over 0.5 s to release is treated as failed, and a move from a disconnected host takes 1 s more.
The remaining 5 s are what P4 requires when the last reply may have been of 32 MiB.

## Missed goal

With requests that are large against the budget, a saturating flow gets less than 99%
(`docs/limits.md`). For 1 MiB at a limit of 100, three requests fit into 500 units and four do not,
so 76.8% is the most that P4 allows. Letting small requests overtake a blocked large one might recover
part of the loss of mixed sizes. It was not tried, because it can starve the large request.

## A reservation at the limit

A window must hold 99% to 100% of the budget, so the ledger's margin and a pause share 50 ms. The margin of 35 ms left
15 ms. The burst of 10 ms also lost the rest of each pause, so every window that contained it missed.

A window of a full ledger lacks only what was sent during one margin. Two changes follow (c084c4e), which were not
measured separately:

- A reply's margin falls to 3 ms once the socket is empty and a later request has arrived.
- The flow keeps 100 ms of credit, and spends it at 1.2 times the limit, so no margin holds a burst.

| Simulator, windows missed per disk | Before | After |
| --- | --- | --- |
| five pauses of 35 ms | 99 to 122 of 260 | 0 |
| one pause of 80 ms | 50 to 99 | at most 5 |

`reservation-equals-limit.toml` has 2,912 windows. It ran on 12 cores beside 20 overloaded ones, alternately within each of
the first two pairs of rows.

| Build | Windows missed | Limit windows exceeded (highest) |
| --- | --- | --- |
| before | 47, 160, 1,919 | 0, 0, 467 (100.56%) |
| c084c4e | 0, 56, 1,187 | 0, 6, 296 (100.76%) |
| before | 63, 675, 0 | 0, 0, 0 |
| 6836fe8 | 9, 2, 51 | 0, 0, 1 (100.04%) |
| 412692c | 0, 1, 0, 14, 0, 9, 0 | none |

The first row showed an older fault. Any request passed for proof that the client had read the earlier replies, but a busy
client sends requests while it stays far behind. The simulator gave 101.2% for a lag of 80 ms. Each request now accounts
for one reply (6836fe8). One window was still over by one unit, probably from a client that paused between a read and its
timestamp. A reply that no request has accounted for now keeps its margin, or is postponed (412692c). No simulator test covers that
last case, because the simulated client reads and timestamps in one step.

## Server failures during a forced attach

Both suspected overlaps of the ownership lease were real (`tests/simulation/limit_takeover_test.cc`).

| Case | Highest window | Fix |
| --- | --- | --- |
| One group is fenced long after the others, which then serve at once. | 120% | The successor holds its replies until its session is exclusive. |
| An evicted server answers a read under its read lease. | 101.5% | A read covers only replies with a lead of up to 0.5 s, and the successor waits for those. Others need a write or a probe, which all members confirm. |

Waiting 2.2 s longer in every case would raise the longest stall from 6.5 to 8.7 s. Never counting reads would make every
read-only disk probe. Neither was built. The chosen rule costs nothing at limits below about 1,600, and up to 1.5 s above (calculated).

## Two pauses

A burst after idle time returns as a pause when the ledger fills, and the pause earns the next burst. Only a budget for units
was tight. A saturating flow on one `RateBudget`, for 300 s, in windows of 2,900:

| Requests and cap | Lowest window, and misses | The same when tight |
| --- | --- | --- |
| 32 KiB, 4 MiB/s | 97.3%, 21 | 99.8%, 0 |
| 4 and 64 KiB, 4 MiB/s | 97.3%, 244 | 99.4%, 0 |
| 4 and 64 KiB, 1 MiB/s | 95.2%, 396 | 97.6%, 33 |

The byte budget is now tight if the reservation can reach the cap (11edfbd). The last row remains: a request of over 1% of a
window can be lost at both of its ends, and the checker allows for one.

A disk with a limit of 50 completed nothing for 1 to 2 s on some seeds of `SlowRedirection`. The limiter was a wrong guess. A trace of seed 9
showed up to 21 completed requests and no throttle: they waited for the ownership lease. Its probe is a block status, which was
held until the disk's overlapping writes had left the surplus queue. A probe's result is unused, so it is no longer held.

## A crash during the wait

A successor stored the lead that it had inherited as its own bound, and kept it for 10 s. Each further crash therefore repeated the whole wait, and an agent
that restarted every 4 s after a lost state file never replied. The seeds found two such waits joined to 12 to 16 s, and their scenario was changed to
avoid that. The stored bound now falls with the wait, in steps of up to 500 ms, and the scenario is as it was.

Two losses of the state file within one wait still give two waits: seed 35910 at 691344d lost it at 9.1 and 13.1 s, and stalled for just over 10 s. Only the servers could tell the third process that the second never replied. The time
since a disk's last request is not enough, because a probe reaches one member, which may have failed since. A session that announces its wait to all groups,
and opens again before its first reply, would be; it was not built.
## Windows missed by a reservation at the limit

| Pause (simulator, limits of 500 and 2,000, depth 32) | Windows missed |
| --- | --- |
| 35 ms | none |
| 80 ms | at most 5 |

On processes, seven runs of `scenarios/qos/reservation-equals-limit.toml` met 20,360 of 20,384 windows and exceeded no
limit. They had 12 cores of a virtual machine whose other 20 were overloaded. Set the limit 10% above the reservation if
every window must hold.
