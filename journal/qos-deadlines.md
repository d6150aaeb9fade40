# Reservation deadlines and fair queuing

Figures are from the `tests/simulation/qos_*` tests unless they name a scenario.

## Refunds instead of a clamp

The starting design forgave surplus by clamping the clock to `now + outstanding / rate`. By reasoning, a
flow of depth 1 is then always due, whatever its reservation. The host now charges every fragment and refunds
those served from the surplus. It must know which those are:

| Rule for a refund | Surplus of a greedy reserved disk, relative to an unreserved one |
| --- | --- |
| the reply came before the deadline | 0.84 |
| before the deadline plus 3 ms | 1.38 |
| the server says so in the reply (kept) | 1.03 |

## Tail latency

With 89% reserved and 90% of that demanded, the worst paced p99 was 1.3 ms idle and 3.6 ms in a storm. Wrong
guesses: the read steering (3.4 to 3.5 ms with other settings), the in-flight slack (3.5 ms at a quarter) and the
floor (3.6 ms with it delayed). The cause was deadline order itself: a burst moves a small reservation's
clock further, so it waits behind everyone. Giving the same deadline to all flows with over half of their credit left
gave 0.9 ms idle and 1.4 ms in the storm.

## Making up a pause

A clock keeps 100 ms of credit, so a longer pause was lost for good, and missed most windows that contain it. More credit
would give the paused disk the earliest deadlines, at the cost of disks with shallow queues. It is made up from a class of
the surplus instead. Windows missed of about 2,000, at 85% reserved with 100 greedy disks, in three seeds:

| Pause | Without | With |
| --- | --- | --- |
| two hosts, 300 ms each | 13, 25, 3 | 4, 5, 3 |
| two hosts, 600 ms each | 103, 84, 98 | 27, 18, 13 |
| 40 pauses of 15 to 230 ms, of hosts and servers | 12, 6, 12 | 9, 6, 10 |
| one server, 300 ms | 0, 0, 0 | 0, 0, 0 |

Nothing can save a window that ends inside the pause, which is why frequent short pauses gain little.

## Reservation equal to limit

The ledger leaves 15 ms of slack per window, so a rise of the latency by more than that missed windows:
58 of 420 in one simulator run, and 19 to 60 of 2,912 in three runs of `reservation-equals-limit.toml`. Such a flow
now dispatches 2% faster than it replies, which builds a buffer of completed requests: no miss in three
seeds, and 0, 0 and 50 in the scenario, on a machine with a load average of 70.

## Fairness of large writes

A writer of random 64 KiB blocks got 0.84 to 0.96 of a reader's share in 9 s. A window twice as large gave 0.87
in the worst seed. A minimum credit of four turns changed nothing and was dropped. Fair queuing is per server,
and its 60 fragments per server spread unevenly by chance, whereas reads choose their copy. Over 29 s it gets
0.91 to 0.96, and the test measures for that long.

## Reconnects

A disk of depth 16 that reconnected every 0.5 s, with a share of about 70 units/s, completed almost nothing:
its abandoned requests use its share. It harmed no other disk. `floods.toml` uses depth 2 for it.
