# QOS-51: a disk with a backlog stays last at the devices (open)

`SlowTenthOfThePool/LongPauses` fails at its own seed at commit 9fa143d9: one disk misses 2 of 70 windows, at 99.96%, 12 s after both slow servers went on leave. The other 18 servers carry 89.7% of their capacity.

## A wrong diagnosis

The second slow server stays the only full copy of the two groups that it shares with the first, and most requests above 100 ms per group were in those two. Commit 0bf2ab13 rebuilds such groups, so both servers are out 2 s later.
The same disk then missed 14 windows. At 22 and 23 other seeds, one missed with the change and one without. It also copies data during a leave, so it was not adopted.

## What the trace shows

The disk has a backlog from the exempt period, and 8 requests in flight. With the change above, its mean latency stays at 14 to 15 ms, which is its bound, while the pool's is 8 ms.
The deadline lag that its host hears grows from 15 to 260 ms in 7 s. The disk's own clock is about that far back, but a paced disk with credit gets a deadline 50 ms earlier still, and goes first at every device.

| Experiment, from 12 s on with the same earlier history | Result |
| --- | --- |
| A fall of the lag takes no credit, down to 200 ms | 12 windows missed instead of 14 |
| Hosts ignore 150 ms of the lag | worse: three disks of another host fall to 94% |
| On the unchanged code, a deadline is never earlier than the lag or 50 ms | worse: disks of that host fall to 95% |

The last one passes the test if it applies from the start, but that changes the whole history, so it is no evidence. Hosts hear different lags, and then rank their disks differently; that was not examined.
