# The seeds of 0.3.0

All seeds were new, and every failure is model-labelled.

## During the last changes

39,600 seeds of all kinds ran on several builds from 953cf9a1 on. Six failed. Most of those builds were rebased since, so their seeds now have other schedules.

| Seed | Failure | Cause | State |
| --- | --- | --- | --- |
| 1,560,000,412 | A write took effect twice. | The harness: its NBD clients had no process name, as in [1,548,000,552](snapshot-release.md#the-seeds). With the reconnections from 19.6 s on admitted as possible resends, the log is the same until 21.04 s, and the seed passes. | The clients have names. |
| 1,960,000,531 | Requests waited 11.5 s. | [A release that was not passed on](MOVE-28-release-before-the-fences.md) | fixed |
| 1,990,001,625 | A server ended with a malformed index node. | [A wrong reconstruction passed its checksum.](REPAIR-22-xor-of-index-pages.md) | fixed |
| 66,001,589 | A server ended at its join. | [A mirror became readable.](mirror-becomes-readable.md) | fixed |
| 1,560,002,386 | Requests waited 10.2 s. | [Two waits of a migrating disk's limit](MOVE-23-unwritable-state-chains-waits.md) | open as MOVE-23 |
| 465,000,074 | A group had no second complete member after 600 s. | A slow server on leave, with a rejoin delay of 64 s, could not prove its recovery. Its trial was due after 16 such delays, and its leave ended after 900 s. Its data stayed on two servers. | Not changed: that is the documented back-off, and the check allows less. |

Two seeds of the earlier sweep are explained in [SNAP-4](SNAP-4-two-hangs.md).

## The final sweep

At 9fa143d9, 19,249 of 19,250 seeds passed, 9,000 of them with snapshots and leaves.

| Seed | Failure | Cause |
| --- | --- | --- |
| 1,970,004,299 | The last request completed 10.3 s after healing. | A migrating disk waited about 6 s for its limit. Its backlog then drained while the ownership changed 18 times, so requests completed from 6.7 s on. |
