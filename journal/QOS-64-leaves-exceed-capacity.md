# QOS-64: leaves take more capacity than the reservations allow, and stay

## How it showed

An independent test on processes (model-labelled), `tests/reproductions/rates/leaves_exceed_spare_capacity.py`, pauses 5 of 12 servers for 40% of the time, at 80% reserved.
All five gave up groups, and every disk got 79 to 87% of its reservation for as long as the pauses lasted. With 0.3.0 none left, and the disks got 109 to 115%.

## Cause

[The limit by capacity](slow-third.md#the-limit-by-capacity) was checked only at a grant, against a measurement that is too low:

- A server counts only the jobs that start as due. While it has spare capacity, most reserved jobs start earlier.
- The load may rise after the grant.
- In an overload it counts what it serves, not the demand.

## Fix

`OverloadGuard`, in each slow server, takes back a quarter after every 2 s in which reservations saturate the neighbors in full service. [The manual](../docs/membership.md#leaves) has the rule.
The evidence disappears with the overload, so the server keeps those quarters until the pool's throughput falls. That also ends a return that throttles the disks.
The state is not in the committer, so it outlasts a change of the committer, and needs no new field or message.

| Option | Result |
| --- | --- |
| Check the 95% again for servers on leave | Not built. Saturated servers measure 93 to 98%, and so do those that meet every deadline. It would also grant the leave again as soon as the overload has ended. |
| Restore the tenth and the fifth of 0.3.0 | Not built. The tester measured 95% of the reservation with only two slow servers, and `slow-third` would lose its gain. |
| Saturation means 84% reserved on the median neighbor | Servers returned from 9 to 11 shares in `ManyLeaves.EndWhereTheOthersWouldLackTheCapacity`, where 9 meet the reservations, and all ten returned to a quarter in `slow-third`. |
| No return within the share of one machine | The disks stayed at 97% on processes, and at 98% in the simulator. |
| **Saturation also needs a wait of 0.5 s behind the due jobs** | Chosen. That wait was under 0.3 s in the pool that met its reservations, and about 1.2 s in the overloaded one. |
| Any server may return | Four servers with a sixth of the speed took the disks from 1,010 IOPS to 0. So one that measures under a quarter stays out. |

## Results

One run each, on a loaded machine. The reservation is 1,200 IOPS.

| The script's last 25 s | IOPS of the four disks |
| --- | --- |
| closed loops | 1,224 to 1,225 |
| `--paced` | 1,191 to 1,194 |
| `--light-start` | 1,258 to 1,284 |
| `--slow-servers 2` | 1,178 to 1,198 |
| `--light-start --pause-ms 100` (before: 71% of the reservation; 0.3.0: 82%) | 1,253 to 1,258 |

`ManyLeaves.ShrinkWithoutFlappingWhenTheReservedLoadRises` gets about 900 IOPS without the fix, and over 1,230 with it. `SlowThird` meets 92.8% of the windows on quiet hosts.

## Cost and remainder

- The reservations are missed until the steps suffice: about 10 s from no group to all groups. The paced run still had 93 to 97% in its first 20 s.
- The lag outlasts the overload, so the servers usually take back more than the reservations need. The disks then have their latency, as with 0.3.0.
- A server that serves no group stays out within two machines or a tenth, as A11 promises. With two slow servers of 12, the disks got 98 to 99.8%.
- A slow network or CPU that was found without load has no measured speed. Such a server may return and throttle the disks until the throughput test ends that. This was not tested.

## The guard does not always act

An independent test of the fix (model-labelled) ran the load of `--light-start` 11 times, on cores that were 75% busy. Two runs stayed at 820 and 979 of 1,200 IOPS, where 0.3.0 got 1,362.
In the first, one server in full service was saturated and throttled the disks, but `should_take_groups` needs two saturated peers. The guard also corrects the grant instead of removing its cause, which is the estimate that omits early jobs.
QOS-64 therefore stays open, as a regression.

## Promise A11

A11 said that up to two slow machines, or a tenth, are out at once. That is now the least that may leave, and no longer a cap, so more groups can have one complete copy.
Commit aff83e1c keeps the cap and the old wording. It was not adopted, because it breaks P3 in `SlowThird`. The old limit on the shares, a fifth, was not tried with the new detection.
