# A node that misses a finalization

## Problem

`upgrade finalize --force` lets a node be down. If that node then starts with 0.2.1, it reads pool version 4 as "finalized", and takes part.
Every change that waits for version 4 assumes the opposite. A server of 0.2.1 would evict peers by rules that they no longer follow, and a manager would lead without knowing the new records.

## Options

| Option | Drawback |
| --- | --- |
| only tell the operator, as 0.2.1 does for older nodes | The node acts before anyone reads the status. |
| keep the old protocols after the finalization too | Nothing could ever depend on version 4. |
| refuse old peers in each handshake | A server joins and evicts through etcd, and a manager is elected there. |
| **raise the format versions that 0.2.1 already checks** | The VMs of such a host wait until its upgrade. |

The finalization, and a new pool, set the map's `format_version` to 2. A server of 0.2.1 then ignores the map, and never joins. A host gets no usable map.
Both still connect to the leader, so status names them and asks for their upgrade.

The map alone made it worse for managers. In a trial, a manager of 0.2.1 won the election, logged `cannot load the pool` every 5 s, and kept the leadership:
the pool had no manager, and no status to say why. The leader of a finalized pool therefore also raises the `format_version` of the leader record, which 0.2.1 checks before it runs for election.

At first that record followed the map by one renewal, 400 ms. It is now raised in the map's transaction at the latest, also in a new pool (`Finalization.*`).
The gap remains after the restore of a backup from before the finalization, until an upgraded manager leads. A manager of 0.2.1 that is elected within it must be stopped or upgraded. Its log has the cause.

A wrong guess: that an old server would never reach the leader, so that the finalization would have to leave a note in its `down_reason`. It does reach it, and the note was removed.

## The hang of a migration's second host was not reproduced

An independent test (model-labelled) saw I/O hang, in 2 of 2 runs, on a second host that missed the finalization of an upgrade from 0.1.0 to 0.2.1, returned with 0.1.0, and was then upgraded. It left no script.
Eight orders of those steps, on the same two programs and once each, all served writes:

| The migration began | Variations |
| --- | --- |
| under 0.1.0 | the host stopped after the other nodes' upgrade; or it was killed before, with a limited disk and a QEMU client that stayed connected |
| under upgraded managers | the owner attached before or after their upgrade; a write on the host while it ran 0.1.0; the host upgraded before it missed the finalization |
| after the finalization, to the host on 0.1.0 | the owner attached before or after the finalization |

The suspicion was that the catalog keeps an export generation that the old agent never serves. In every run, `ExportRecorder` had already replaced it by 0.
So the cause is unknown. This release no longer runs beside 0.1.0. The same steps from 0.2.1 pass, at pool versions 1 and 3.

## Tests

`test_rolling_upgrade.py` lets a server, a coordinator, a host, a manager and a migration's second host miss the finalization.
