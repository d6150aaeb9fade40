# Stalls of many writers on unequal servers

## Problem

On 27 server machines, a third had 30 to 40% of the others' capacity. While 6,700 disks wrote their prefill, 268 stalled for over 10 s, the worst for 20.6 s.

The first guess was that the pool could not do better, with one request of 1 MiB for each disk. But the prefill keeps four writes of 64 KiB in flight, and the slow servers needed only a few
seconds for one of each disk. `SlowQosStall.ManyWritersOnUnequalServers` has the same shape: nine servers of 1,500 units/s, three of them at 35%.

## Causes

1. **All requests of a shallow queue became [overdue](qos-overdue-requests.md) together.** A closed loop's requests collect at the slow servers, which serve overdue fragments in order.
   A disk's oldest request thus waited for the whole queues of all other disks, and its four requests completed together after 16 s.
2. **A request became overdue on a fixed schedule,** which leaves 3 s for its service, however long the queue of overdue fragments was.

## Changes

Longest stall in seconds; simulator, one seed, 30 s. Each row adds to the first change only.

| | 600 writers of 4 x 64 KiB | 600 of 16 x 16 KiB | 400 of 4 x 64 KiB | 300, and 25% reserved |
| --- | --- | --- | --- | --- |
| before | 17.9 | 15.0 | 11.9 | 19.6 |
| only the oldest request is overdue, with those after it up to 64 KiB | 10.9 | 10.7 | | |
| and overdue fragments take all of the surplus while they are critical | 10.5 | 9.9 | 9.0 | 12.3 |
| **and the schedule advances by the servers' backlog** | 9.0 | 8.4 | 7.6 | 9.8 |

The third row was dropped at first, because it gains little by itself and starves every disk that is not yet overdue. That was too early: with the store's second format, the test stalled for
8.4 to 10.2 s in six runs. The oldest requests collect at whichever slow server is furthest behind, which then needs up to 9 s for them. Overdue fragments now take all of the surplus
while they need over 3 s at the critical rate: 8.0 to 9.4 s in the same runs.

The backlog was in every reply already, for read steering. It cannot feed back on itself: the schedule advances by the time that the queue then takes, so a disk still gets one overdue request in about 9 s.
The field holds at most 2 s, which advances the schedule by 3 s.

## What remains

- The last request of a shallow queue of large requests can wait longer than before, behind the disk's own earlier ones.
- A pool whose slowest servers need over about 6 s for one request of each waiting disk still stalls.
- The healthy servers idle meanwhile: utilization is 40%. None of the three left its groups, because no reservation was late.
