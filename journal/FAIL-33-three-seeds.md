# FAIL-33: three seeds of 0.3.0 (open)

Found by the [final sweep](seeds-of-0.3.0.md) (model-labelled). At a21e353f the first still failed, after 10.5 s, and the others had a different schedule and passed. No fix was built.

| Seed | Cause | Expected failure |
| --- | --- | --- |
| 1,970,004,299 | A limited disk waited 6 s for its limit. Both hosts of its migration had a backlog, and each change of the owner left the disk idle for 50 to 100 ms. | `MigrationFault.BacklogsOfBothHostsDrainAtTheLimitAfterItsWait`: 6 s and a backlog of 3.5 s take 10.2 s. |
| 1,970,032,994 | The rejoin delay grows with each leave, and a server without proof of its recovery waits for a multiple of it. | `RepeatedLeave.EndsWithinTwoMinutesOfTheRecovery`: three leaves end 13, 33 and 129 s after the recovery. |
| 1,970,034,746 | Two servers of a merge had a lost marker with the version of a write from 40 s before, and kept it after they had left the group. After both members were abandoned, the group continued from one of those copies. | `WriteReplay.LeavesNoLostMarkerAfterAnAcceptedLoss`: the read gets `EIO`. |

That a [replay](../docs/protocol.md#write-replay) stored the third seed's markers is inferred: no device was damaged, and no copy still had that version. The directed test uses a replay.

## Fixes to try

- **The backlog:** The owner keeps the disk for a minimum number of requests while both hosts have some. That lengthens the other host's wait.
- **The leave:** Fixed. The back-off applied to each of the four steps of a return. Once one step has held, the others wait at most 8 s.
- **The marker:** An accepted loss replaces each lost marker of the group with a tombstone. That turns an `EIO` into zeros, also for sectors that were damaged before the loss, so it needs the marker's origin.
