# Two thresholds of slow servers that a change of timing exposed

Both tests failed after an unrelated change of the request order. Each had a cause in the detection.

## A server that is short of CPU time stayed below 100 ms

In `SlowTenthOfThePool/SaturatedLoops`, one server left after 22 s, and after 10 s before the change. Its timers were overdue for 62 to 87% of the time throughout.
Reads had moved to the other copies, so its mean probe stayed mostly at 26 to 90 ms, against its peers' 3 to 12, and its pauses cost 12 to 31 ms. Each threshold was just out of reach.

With timers that are overdue for half of the time, 32 ms now count as late. That is the existing bound for pauses, and the guards stay: ten machines, four times the peers' latency, and under 125% of each of their rates.
The test passes, and `slow-quarter` met every window at seeds 1 and 2, with 10 maps.

## A capacity below the throughput

In `KeepsBusyAndUnequalMachines*`, a server with a saturated loop was evicted for a device of 294 units/s, while it served 582. The estimate falls when the loop starts few jobs.
With timers that are overdue for 70% of the time, the throughput is now a lower bound on the capacity. Applying that bound to every server failed an existing test, and would delay the detection of a collapse by the throughput's window.
