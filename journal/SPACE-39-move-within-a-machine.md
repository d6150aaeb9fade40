# SPACE-39: A move during an outage left both copies on one machine

- **Found by:** the simulation of 192 drives at their data limit.
- **Symptom:** After the loss of a machine and its rebuild, one of 3,072 groups had both copies on another machine. Such copies move apart only below 75% of the capacity.
- **Cause:** The group's other home server was down, and a substitute was copying it. Its last holder was short of space, and moved it to a drive of its own machine.
  That copy ended first. With two complete copies, the unfinished substitute was removed as needless, and the former holder stayed in its place.
- **Wrong guess:** that the receiver was on the substitute's machine. A rule against that changed nothing in the simulation. Among three complete copies, the safest pair already stays.
- **Fix:** An unfinished substitute stays while a home server is absent, and the complete copies are on one machine. That also covers such a move by a drain.
- **Test:** `SpaceBalance.AMoveWithinAMachineKeepsTheSubstituteThatIsStillCopying`, and the disabled `Drives/SlowTargetPool`.
