# A slow server leaves and returns by quarters of its groups

## Problem

[At full size](leaves-at-full-size.md), a server on leave looked healthy without load, returned after 5 to 8 s, and delayed the pool again (QOS-33). A crash of its partner returned it to all of its groups.
A [later run on 27 machines](where-the-time-goes.md) showed that the whole leave was the wrong unit. A quarter of the machines were slow at any time, and each steadily carried 3,000 to 6,000 of 12,500 units/s.
The writes of its groups were about 4,300 units/s, so such a server needs to lose only a part of them. Two left, and the others delayed every disk.

The logs of that run also corrected two guesses. The timers do show the stolen time, as 30 to 50% of lateness, once they are sampled every 5 ms. The 0.7% of the earlier run came from four samples a second, because the sampling began only after one late round.
And the wait is in the store's write, 120 to 620 ms, which is why the device was named. Late probes now start the sampling, and late timers name the CPU.

## Options

| Option | Verdict |
| --- | --- |
| A longer delay before the return | Not built. It keeps recovered servers out, and does nothing for those beyond the limit. |
| One group as a test | Not built. A thirtieth of the load shows no more than the probes do. |
| Shedding, as in d64d0fd | It moved complete copies and [lost data](slow-server-eviction.md). |
| **The existing leave of a group, for zero to three quarters of the server's groups** | Chosen. One number in the server's entry selects them. No member state is new, and every write stays on two servers. |

## The model

```sh
flowdisk-sim-qos slow-quarter
```

27 servers of 2,000 units/s, with 69% of that reserved. Seven run half of the time in pauses of up to 10 ms, on CPUs that then carry about a third of the device's rate. The windows count from the start, with no exemption for the seconds before the first leave.
Each row is one run of seed 1, and includes the rows above it.

| Step | Windows met | Units/s |
| --- | --- | --- |
| whole leaves, two at most | 2.3% | 29,200 |
| quarters, within twice the old limit; a slower server takes a quarter from any faster one | 51.7% | 37,200 |
| that exchange only with a server that shows no sign of slowness | **3.1%** | 29,600 |
| with one that has kept up for 2 s; a limit of 2.7 machines instead of 2 | 68.3% | 40,000 |
| a limit of its own for the shares; the usual confirmation after a reduction; alternating cycles of groups | 84.5% | 42,200 |

With the 10 s of a failover exempt (`--set slowdown.speed=0.999 --set slowdown.time=1`), the old rules met 1.8% in seed 1. The new ones met every window in seeds 1 to 3, with 7 to 9 maps, and after the last changes in seeds 4 and 5.
With slightly faster CPUs, the first two rows met 99.1 and 100%, at 38,000 and 44,000 units/s.

## What failed

| Fault | Cause | Change |
| --- | --- | --- |
| A server went from half to nothing in 0.1 s. | Its report still had the slowness of the previous load. | Only evidence from after a change counts. |
| 35 to 54 maps in 40 s | Servers that were equally slow took quarters from each other. The first rule compared latencies, which vary tenfold within seconds. | It compares the speed for each group, and the other server must have kept up. |
| The slowest server kept all of its groups (third row). | A slow machine always has late timers, so none could give way. | See the fourth row. |
| `slow-server/cpu/s20` met 76.5%. | A trial followed the probation at once. A saturated CPU could not carry a quarter. | The long delay stays where the probes prove nothing. |
| `slow-server/network/s40` met 83.6%. | One failed step halved the pool's rate for 2 s, which a pool at 89% needs over 5 s to make up. Its probes had looked like its peers', whose links were saturated too. | **A trial is not free,** so a step needs evidence: a latency near the peers', and for a link a fast round trip. `cpu/s40` met 98.3% for the same reason, so a saturated CPU must have the idle time for the step. |
| `SlowTenthOfThePool/SaturatedLoops` left after 9 to 22 s. | Probes took 240 ms, but the servers still carried about 80% of their peers' units, which was the threshold. | With late timers, no more work than the peers' suffices. |
| A device at 40% went from half of its groups to none. | With fewer groups its throughput is below its capacity, and was taken for its speed. | On trial it gives up one quarter, unless it pauses or has collapsed. |
| A device at 20% met 96.9% with a quarter. | Few groups are uneven, so it stayed saturated just below the threshold of lateness. | Under a quarter of the speed, a server leaves all groups. |

The first choice of groups was a range of indexes. A disk's hot range then had the slow server as often as before, or never.

## On processes

One of ten servers was stopped for 60% of the time, in pauses of 5 to 100 ms, for 20 s under a light load on shared cores. It left after 6.3 s and named its CPU. It took its groups back in four steps within 6.6 s, and no window was missed.
But the first step came 18 s after the last pause: on a busy machine, no round trip was near the shortest one. Pauses that continued without load and have ended now count as a recovery.

## The substitute ends at the return

Two of twelve devices recovered in a pool that was 88% reserved, and the disks got 89% of their reservations for the whole catch-up. A third of the groups then had three members, which adds 15% to the writes (computed).
A deferred substitute has no rebuild to lose, so it now leaves when the home server returns. It stays a holder of its epochs, as a slow substitute already did. `SlowRecovery` misses no window with that change alone.

## The cause in events

Each leave and return changed the map, which outranked every other cause for 7 s as `failover`. A host now compares the servers' entries. If only slow servers have changed and every server answers, it names the slowest server or the one that left.

## Open

- [On many machines](where-the-time-goes.md), a server that is late but keeps its capacity stays ([QOS-34](QOS-34-late-server-and-hot-blocks.md)).
- A failed step still misses windows in a pool that is 89% reserved.
- A server on trial uses up its leave time as fast as one that is out, and is then rebuilt.
- The substitutes are chosen by their number of groups, not by their speed.
