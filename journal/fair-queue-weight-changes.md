# A flow kept the charge of its former weight

## Problem

In `SlowRedirection.SpreadsOverCoordinatorsSurvivesTheBusiestAndFailsBack`, a greedy disk completed nothing for 1.2 s. Its host had direct paths, and the stall began before the coordinator's crash.

The disk was served in bursts, about 3 s apart. After a burst it is ahead of its grant, and its weight falls as far as 1/16. A server charges `units / weight` when it serves a job, so one unit then
defers the flow by up to 16 rounds of about 180 ms. The host raises the weight as the disk falls behind, but the fair queue applied the new weight only after that charge had run out.
Fragments that were sent 0.7 s into the stall waited another 0.5 s behind the earlier ones.

## Decision

A job with a higher weight rescales the flow's remaining charge at once. A flow's credit already followed its current weight. A lower weight applies from the next job on, as before.

| The longest stall, s | Seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| before | 1.22 | 0.79 | 0.74 | 0.96 |
| after | 0.69 | 0.63 | 0.69 | 0.76 |

These runs do not include the [new second choices](slow-coordinators.md#the-same-second-choices-on-all-hosts). A weight still reaches a server only with a fragment, so a disk with a full window waits until it may send one.
