# QOS-65: four far too slow servers stall a loaded pool (open)

Found by a new simulator test of the fix of [QOS-64](QOS-64-leaves-exceed-capacity.md) (model-labelled).

`ManyLeaves.ContinueInAnOverloadIfTheServersAreFarTooSlow` gives 4 of 12 servers about a sixth of the speed, under closed loops with 80% reserved. The other eight can deliver 1,010 IOPS to each disk, and do so in seed 1.
Seed 2 gets about 810, and seed 3 under 10. Both seeds fail without `OverloadGuard` too. The slow servers return to all of their groups again and again.
The inferred cause is that they miss heartbeats, so that a failure and a join replace their leave. No fix was tried, and 0.3.0 was not measured. The test's bound on the IOPS is an expected failure.

## The guard can fail to hold

With 0.3.0's limit of two machines or a tenth that serve no group (not part of this change), seed 2 of `ShrinkWithoutFlapping...` fails: the servers leave again, from 45 to 38 quarters, and the disks stay at 84%.
A trace shows that two paused servers overshoot to three quarters, where their capacity estimate falls to about 560 and only one neighbor is still saturated. So they probably throttle the disks.
Two others see the throughput fall by over a tenth, and leave. The first two recorded a lower throughput at their last step, so they keep their quarters. Nothing in this depends on that limit.
Comparing with the reserved throughput at the last step did not help. The next attempt should give up one quarter when the server's own due jobs lag and its neighbors' do not.

That limit also fails `SlowThird`: with the other slow servers at a quarter of their groups, the quiet hosts meet 50% of the windows instead of 93%, and a disk stalls for 14.1 s.
