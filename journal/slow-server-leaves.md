# Several slow servers at once

## Problem

At [full size](where-the-time-goes.md), three to nine of 96 servers lost half of their time to the hypervisor, and every disk waited for them. The eviction took one machine at a time, because each started a rebuild.
It also missed two of the three slowest: the slowest served 54% of its peers' units, and the rules needed under half.

## Options for the state

| Option | Verdict |
| --- | --- |
| Evict whole servers, without a rebuild | With 16 groups per server in 96, two servers share a group in about one case of three (computed), and in a small pool always. The second could not leave. |
| Keep every slow server up, and remove it group by group | One state, and an ordinary eviction would notice its crash. But admission, status and the probation all treat "down" as out, and would need a second meaning of it. |
| **Evict it if every group can spare it; otherwise let it depart from those that can** | Chosen. Both are the [leave](planned-restarts.md) of a group, and the departure existed. |

The price is that nobody suspects a server that is down. Its neighbors therefore report its exit, its silence or its device fault, and the rebuild starts.

A slow substitute hands the new writes to another one and keeps what it has. A slow server stays where it is the source or the target of a real rebuild, whose progress would be lost.

A device at 1% first got a leave too, and `SlowFailover` then found no second complete copy. Such a device is probably failing, so it is now rebuilt at once.

## The evidence

The simulator had 20 servers of 500 units/s, two of them slow, and 20 paced disks. Each figure is one run of seed 1, and counts the windows from 10 s after the slowdown.
"Old evidence" has the leaves but no new rule.

| The two machines | Reserved, of all 20 devices | One at a time, with a rebuild | Old evidence | With the new rules |
| --- | --- | --- | --- | --- |
| run half of the time, in pauses of up to 700 ms | 85% | 66.1% | 100% | 100% |
| the same, up to 400 ms | 81% | | 94.8%; out after 19 and 26 s | 100%; out after 3 and 4 s |
| the same, up to 40 ms, with saturated loops | 85% | 90.0% | 90.0% | 100% |
| the same | 81% | 97.5% | 97.5% | 99.5%; the second left only after 27 s |

| Step | What it showed |
| --- | --- |
| A late probe with under 80% of the peers' units | It fired late or never. Single probes took from 82 to 950 ms, so the evidence was absent as often as present. |
| The same, or late timers alone | **Worse:** 75.6% against 90.0%. Both servers left while their peers' probes already took 90 to 100 ms, so the others had no capacity to take over. The factor of four against the peers is also the check of that capacity. |
| The mean of the probes over 2 s | The third and fourth rows. The peers of this small model take 50 to 90 ms, which delays the decision; those at full size took 15 ms. |
| The wait that pauses cause | A wrong guess was that probes show pauses. The loop starts them, so they begin just after one. The timers give the mean wait instead, as the sum of the squared delays over twice the time. The second row. |
| A server stays out while its timers are late for a quarter of the time | With 35% lost in pauses of up to 600 ms: 100% against 98.6%, where it came back for 4 s. |

Both rules apply from ten machines on, where a leave costs at most the tenth that admission leaves free. In a smaller pool, a machine that loses 38% of its time still serves more than its absence would.

The test with saturated loops needed slower CPUs than first chosen. At the first two speeds, reads avoided the two servers, no window was missed, and neither left. At the third, it misses windows without the rule.

## Results

In the simulator, 9 of 96 servers ran half of the time, in pauses of up to 400 ms, with 85% of the remaining capacity reserved. In one run of 30 s, all nine were on leave within 10 s, seven of them from a part of their groups,
and all 14,688 windows were met. With `leave_timeout_minutes = 0`, which is the previous behavior, 89.3% were. These runs take 9 GB, so the test suite has 20 servers.

On processes, two of eight devices of 1,500 units/s slowed down together. Twelve disks with 70% writes reserved 88% of the other six, beside four backups. The runs alternated with 0.2.1, on shared cores that were 82 to 100% busy.

| Speed of the two | Missed windows of 924, from 10 s after the slowdown | 0.2.1 |
| --- | --- | --- |
| 20%, three runs | 0, 0 and 1; that one had 96% | 924 each, down to 15 to 18% |
| 42%, one run | 0 | 924, down to 48% |

## Open

- [On many machines](leaves-at-full-size.md), slow servers returned too early (QOS-33). They now [return by quarters](leaves-by-quarters.md).
- With 85% of all devices reserved and two of 20 out, the others are at 94%. A run of 100 s with pauses of up to 400 ms then met 65 to 71% of the windows. Servers do not know the reservations, and judge the capacity only by their peers' probes.
- Of two slow servers, the second stays in their common groups, even if it is the slower one.
