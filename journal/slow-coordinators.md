# Why redirected hosts missed their windows

## Problem

In the two [runs at 7697a3b1](where-the-time-goes.md), the 40 redirected hosts met 60 and 67% of their windows, exempt ones included. The records were examined by disk and time.

| Redirected disks that met every window before the paths' loss | Windows met in the 6 s after the loss | From then until the return |
| --- | --- | --- |
| the target's load: 9 closed loops | 32% | 93% |
| the target's load: 24 paced disks with hot blocks | 24% | **37%** |
| a third of the load: 12 paced disks | 34% | 95% |

- The first column is the stall of the failover, which is exempt.
- At a third of the load, the other 8 of 20 disks missed as much before the loss as after it (31 and 37% met). Redirection was not their cause.
- At the target's load, each coordinator's loop ran for half of a core and waited for a fifth, so the balance was even. The hypervisor took 1 to 2.2 of the 4 cores of three or four of them at any time.
  A host spreads its servers over all coordinators, so every disk depended on the slowest. The disks fell to 12 to 70% of their rate, each in a period of its own, and recovered when the paths returned.
  For 14 of 18 disks the windows correlate with one coordinator's stolen time by -0.9 or more. With 13 candidates and 20 s, that is an indication only.

A host left a coordinator only when a ping went unanswered for 200 ms, and came back within 6 s.

## Decision

Each host compares the mean transit times of its reserved requests, which it already sums per server. A coordinator's value is the median over its servers, which excludes a slow server, and the minimum of three intervals of 500 ms, which excludes a pause.
One that is much slower than the median coordinator goes to the end of each order. The existing failback moves the routes, so no request is sent twice. No message changed.

Pings cannot decide the return: the stolen time rose with the load, and an idle coordinator shows no limit of its rate. The routes return over 3 s, and one slow interval sends them away again.

## Measurements

In the simulator, 4 redirected hosts have a disk each at 1,960 of 2,000 IOPS, with Zipf 0.6 and a depth of 128. Three of 14 coordinators lose a share of their time, in pauses of 8 to 40 ms, for 42 s.
The cells are the missed windows of 1,744, for seeds 1 to 3. The lower the speed, the less spare capacity the other coordinators have.

| CPU speed; stolen | Before | Avoid every slow one | Release all once the median has risen | **Then avoid no further one** |
| --- | --- | --- | --- | --- |
| 0.05; 80% | 708, 392, 327 | | | 0, 0, 0 |
| 0.04; 70% | 37, 91, 4 | | 5, 0, 0 | 0, 0, 0 |
| 0.03; 70% | 812, 408, 412 | | 672, 366, 320 | 156, 79, 67 |
| 0.03; 50% | 0, 9, 0 | 593, 771, 519 | 0, 0, 0 | 0, 0, 0 |
| 0.05; 50% | 0, 0, 0 | 0, 0, 0 | | |

In the last row, the slowest request of each 3 s took 92 to 246 ms before. It now takes about 25 ms, and 53 to 78 ms when the routes try their return.

## Wrong guesses

- "Pauses alone cause the misses." With idle coordinators, even 65% of stolen time in pauses of up to 150 ms missed no window. The starved coordinator must be saturated, as one is that needs half of a core and loses half of its time.
- "At most half can be above the median, so the rule limits itself." The moved load made the next coordinator slow, until half of them were out and the rest overloaded. That was far worse than no rule.

## The same second choices on all hosts

After reads left the runs of overlapping requests (9fa143d9), the row "0.03; 50%" missed 8 windows at seed 1. It met all of them without the rule, so QOS-34 alone was not the cause.
One second after the three starved coordinators, every host also avoided the same three healthy ones, while the median was still below the threshold of an overload.

The second choice depended on `(host key + server) / coordinators`, which is nearly the same for consecutive hosts. With two servers per coordinator, the load of a coordinator moved to two or three of the other 13.
Now the links that share a first choice have consecutive second choices across the hosts too. That also applies after a crash.
Seeds 1 to 3 meet every window. At seeds 1 and 3 only the starved coordinators are avoided, and at seed 2 two more. The table above was not measured again.
Seed 1 now also passes without the rule that avoids no further coordinator, so `DoesNotOverloadTheOtherCoordinatorsOneAfterAnother` no longer shows the need for that rule.

## A paced disk behind a saturated coordinator

An earlier measurement on a busy machine had its p99 at 105 to 149 ms, against 25 to 44 ms at 88abd4d. `scenarios/cpu/redirected-third.toml` ran on an idle one, in alternation, and met every window each time.

| | The paced disk's p99, ms | Backups, units/s |
| --- | --- | --- |
| 88abd4d | 4.2, 4.0, 3.6 | 57,100, 57,000, 58,900 |
| today | 3.7, 4.2, 4.5 | 76,600, 73,100, 76,600 |
