# SPACE-39 and SPACE-40: A move within a machine leaves both copies there (one is open)

- **Found by:** the simulation of 192 drives at their data limit.
- **Symptom:** After the loss of a machine and its rebuild, one of 3,072 groups had both copies on another machine. Such copies move apart only below 75% of the capacity.
- **First guess, wrong:** a group had moved to its substitute's machine. A rule against that changed nothing. Among three complete copies, the safest pair already stays.
- **Second guess, another bug (SPACE-39):** While a substitute copies a group, its last holder moves it to a drive of its own machine. That copy ends first, and the unfinished substitute is removed as needless.
  A unit test showed that, but its fix changed nothing in the simulation either. An unfinished substitute now stays while a home server is absent and the complete copies are on one machine.
- **The cause (SPACE-40, open):** The maps of that group showed it at once, and I should have read them first. The move had begun before the failure. The group then had two members without the failed one, so it got no substitute.
- **Not built:** A substitute for every group whose members share a machine while a home server is absent. It would bypass the check for space with which the manager separates copies.
- **Tests:** `MoveWithinAMachine.*`, and the disabled `Drives/SlowTargetPool`.
