# Overload, starvation and write skew

The starting design left these three open. Figures are from the simulator unless they name a scenario.

## Proportional shrink without a manager

Deadline order already shares an overloaded device in proportion, as long as no clock is clamped to the
present. Servers now report their lag, hosts count the clamp from `now - lag`, and clocks slow down
beyond 500 ms of lag to bound it. The scheduler stays work-conserving, so the feedback cannot miss a window that would
otherwise be met.

| Reserved | With the manager's scale (d0291c8) | Lag alone |
| --- | --- | --- |
| 120% | shares of 0.790 to 0.791 | 0.790 to 0.791 |
| 200% | 0.446 to 0.502 | 0.474 to 0.474 |

The scale was worse, and a low capacity estimate made it shrink reservations that fitted. Hosts no longer use it.

## Unreserved flows that complete nothing

A 1 MiB write costs 256 units, so a fair share below 26 units/s stalls it for 10 s.

| Rule | Result |
| --- | --- |
| 5% floor; one fragment per flow and server in 1.5 s | `shallow-queues.toml`: longest stall 9.3 to 11.2 s |
| one in 1 s | 6.4 to 7.9 s |
| one in 750 ms | 5.7 to 6.2 s |
| fixed 5% floor, 12,000 disks on separate machines, 128% reserved | gaps of 25 to 140 s |
| a floor that grows to 50% (8273593), 400 flows that need 20 s per round at 5% | 5.5 s |

The floor grows only as far as the clocks' slowdown proves an overload. Reservations were met again 3 s after the
overload ended. The cost of both rules is fairness between request sizes at very low shares.

In `slow-device.toml` the checker still found a stall of 8.0 to 11.2 s, over 10 s in four of nine runs, mostly
on a disk of depth 32 with a working set of 2 MiB. With 1 GiB it was 5.2 s. The likely cause was an answered read that
the host held until later overlapping writes had drained at the slow server.

[Overdue requests](qos-overdue-requests.md) have since replaced the maximum wait and the floor's growth with it.

## Extreme write skew

48 disks with Zipf 1.5 and 70% writes reserve 89% of 6 servers, with 64 KiB stripes and read steering. Eight seeds:

| Design | Missed of 4,176 windows | Worst reserved p99 |
| --- | --- | --- |
| fixed placement | 0 in six seeds; 132 and 255 in two | 87 to 723 ms |
| exchange of hot groups (f093893) | 0 in all | 53 to 206 ms |

Groups hold little data in these runs. A full group takes minutes or more to copy, so the
exchange cures lasting skew only.

## The exchange returns

Shedding had replaced the exchange, and its deletion left `ExtremeWriteSkew` failing: one disk missed all of its 91 windows. The exchange is back as a planned
move within one group set, and one exchange gives 0 of 2,912 missed windows, with and without a manager (one seed). It now waits until the overload has
lasted as long as the copy will, so a burst cannot start hours of copying.

| Version | `SlowSkew.AHotStripeCostsOnlyItsOwnDisk`, where no server can carry the stripe |
| --- | --- |
| receivers judged by their latest 250 ms (d442531) | The group went back and forth, and the other disks missed 601 windows. |
| the same, but no group moves that takes over 40% of the device | No change: the scheduler held that disk to 40%. |
| **receivers judged by their highest load of 2 s** (fd23ce0) | No move, and no other disk misses. |
