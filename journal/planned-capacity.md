# A capacity that an operator can plan on

## Problem

Admission divided the servers' latest reports by the last second's unit cost. It doubled after six seconds of reads. On 33
machines the reports summed to 83,000 to 193,000 while the pool delivered 118,000 to 163,000. In the simulator, a single
saturated host made the servers claim its limit, and a coordinator's bottleneck showed 18 to 29 times the delivered rate.

## Options

| Option | Verdict |
| --- | --- |
| the highest throughput ever seen | not built: six seconds of large reads would raise it |
| the lowest ever seen, or an expiry | not built: one pause would last, or the figure would return to the devices' after a quiet day |
| change only after a run of samples on one side: 2 minutes down, 10 up | chosen (a2c85af) |

## What counts as a limit

| Rule | Result (reported over delivered) |
| --- | --- |
| the budget limits | follows one depth-1 disk, and claims a host's queue |
| and 4 units wait in the queue that the peers' heartbeats see | 1.00 to 1.17 in 36 cases. After a change of the controller, 2.4 to 13 in 5 of 102 runs, where windows or the ramp held the backups back. |
| or 64 units wait there, without a limit | `network-bound` 2.9 to 1.04; `server-cpu/d4/r20` stayed at 10.8 |
| a backlog at the server's gate counts as a limit | no change: the backups waited in the hosts' windows, with about 20 units in the queue |
| or 16 units wait while any host holds surplus back (chosen) | `server-cpu/d4/r20` 1.01 |

About 0.09 of each ratio is no error: the checker counts a request that crosses a stripe boundary once, and the servers twice.

The first value was at first the median of 5 s. On processes that was the storm's onset: 9,300 device units/s were stored
where 14,000 were then delivered. A limit now follows the median of its first 30 s. In one more run on a busy
machine, the delivered rate rose from 30,000 to 68,000 within 10 s. The current figure followed it, and the stored one reached
about 39,000.
