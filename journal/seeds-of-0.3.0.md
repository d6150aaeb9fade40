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

The goal was 100,000 seeds on one commit. The machine was overloaded, and 56,000 ran, on two commits. 55,997 passed. No snapshot changed, and no read was wrong within the fault model.

| First seed | Kind | At 9fa143d9 | At 06718d13 |
| --- | --- | --- | --- |
| 1,970,000,000 | snapshots and leaves, format 2, mostly with a tiny cache | 8,500 | 26,500 |
| 970,000,000 | snapshots and leaves, a third in format 1 | 2,000 | 1,500 |
| 1,070,000,000 | format 2, mostly with a tiny cache | 6,250 | 4,000 |
| 70,000,000 | a third in format 1 | 4,750 | 2,500 |

They ran in blocks of 250, with a few gaps. A seed with snapshots and leaves takes about 0.3 s of CPU time, and another 0.1 s.

| Seed | Failure | Cause |
| --- | --- | --- |
| 1,970,004,299 at 9fa143d9 | The last request completed 10.3 s after healing. | A migrating disk waited about 6 s, as for its limit. Its backlog then drained while the ownership changed 18 times. |
| 1,970,032,994 at 06718d13 | A group had no second complete member 120 s after a metadata restore. | A slow server was on leave with a rejoin delay of 32 s. That matches the back-off of seed 465,000,074. |
| 1,970,034,746 at 06718d13 | 8 KiB of a snapshot had no readable copy after an accepted loss. | Both members of the group were destroyed and abandoned. The group continued from an incomplete copy, which had a lost marker there, and the check expects old data or zeros. Which step had stored that marker was not traced. |

All three still fail. No check was changed for them.

The 38,500 seeds with snapshots and leaves had these events:

| Event | Count |
| --- | --- |
| snapshots; deletions; clones; rollbacks | 279,075; 156,949; 60,469; 2,238 |
| restores of a current backup; of an outdated one | 5,902; 9,921 |
| live migrations; groups with an accepted loss | 41,807; 6,880 |
| leaves from all groups; from some | 81,279; 6,218 |
| endings with a leave, an old image and the failure of a partner | 9,917 |
| merges; those with disputes; disputed sectors | 86,511; 5,003; 87,880 |

The other 17,500 had 15,824 merges, 1,353 with disputes, and 21,630 disputed sectors. A merge with disputes thus has 18 sectors with leaves, and 16 without.
92 of all runs read older data in the case that the [fault model](../docs/protocol.md#an-undetectable-rollback) excludes.
