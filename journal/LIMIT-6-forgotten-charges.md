# LIMIT-6: forgotten charges

Found by independent tests of rates, guests and admitted rates (model-labelled).

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| A limit is lowered and restored: 140% | The raise scaled charges that the decrease had not. | A charge keeps its amount and its rate. | `Limiter.KeepsItsChargesWhenTheLimitIsLoweredAndRestored` |
| A guest is restored or migrated while paused: 120% | The unread completions ended with the connection. | A queue's first start charges them, from their descriptors. | `LimitProgress.RestoredGuestPaysForTheCompletionsThatItBrings` |
| A paused client of a deposed host: 176% | It reads its replies beside the next owner. | Only bounded, by LIMIT-1: 115% in one run. | the script, expected to fail |

The last case has no complete fix. The old host may be unreachable, its sockets keep their replies for any time, and a single reply
can cost a whole window. The next owner would have to leave that much unused for good.

**Failed attempt:** The manager gave the next owner 80% of the limit while the disk had a fenced host. The script's highest window fell from 1,434 to 1,186 of 1,250 units,
in one run each. It was dropped: after every host failure, a disk would lose a fifth of its limit, and any reservation above the rest, until an admin clears that host.
A reply above a fifth of a window would still exceed the limit.
