# STALE-19: The host that got the acknowledgement read older data after a rollback

- **Found by:** an independent test of replication (model-labelled), first in the simulator and then on processes.
- **Symptom:** All servers crash just after a write. One holder starts from an image without it, the other stays down. The same NBD connection then reads the older data.
- **Cause:** A store's position reaches etcd every 250 ms ([STALE-1](STALE-1-recent-image-passes.md)). Within that time only the partner and the host know of the write, and nobody asked the host.
- **Fix:** [Write replay](../docs/protocol.md#write-replay). The host keeps the versions of its unrecorded writes, and sends them again without data. A member that lacks one stores a lost marker.
- **Test:** `WriteReplay.*`, `SafetyRules.*/ReplayWrites` and `StaleStore.AnImageAtTheRecordedPositionServesNoStaleRead`, which was the expected failure.
  The random runs excuse a stale read only if the writer's host has lost power, or another agent has served the disk.
- **Runs:** With a build in which every eligible seed ends with a rollback, 1,500 of 1,500 seeds passed (660 rollbacks). Without the rule, 21 of the first 300 failed (126 rollbacks).
  `rollback_serves_stale_read_to_witness.py` held in 4 of 4 runs.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| The host presents the server's position in its open, and a server that is behind marks its store as stale. | Any host could then invalidate any store, although a host is trusted only with its own disks. Positions would need a MAC. A late host finds the image promoted and copied to a substitute, and the server perhaps restarted again, so that its position proves nothing. |
| The map lists each server's starts with their recovered positions, and the host holds its reads until the partner is complete. | The list has no bound. The hold ends with the agent. The partner offers no write that it holds in doubt, so after a late host's return the two copies would differ for good. |
| The host's report turns the group into a merge of the image and the partner. | It stops every disk of the group, needs the MAC too, and exposes other disks' hidden writes without an arbiter. |
| The host keeps the data, and resends it. | Reads would not wait, but each write would hold its buffer for 250 ms or more: 160 MiB at 80,000 writes/s of 8 KiB. |
| **The host resends versions without data.** | |

The chosen design needs no verdict on a rollback, and so no history of a server. A replay is an ordinary versioned write: it changes nothing where the version or a newer one is stored.
The repair, the wait for a down server, the status and the retention of a substitute's copy all existed for damaged sectors. Positions serve only to bound the log.

## Details that matter

- **No negotiation.** A flag bit that only block status used asks for the position, and a forwarder relays a reply's data unchanged. Hosts set it from pool version 4.
- **A replay opens nothing.** It travels as an open request because that call is resent on any route. A real open would end a single member's unused epoch.
- **Backfilling members get a replay only after a full copy has lacked a write.** One may have scanned the range before the replay reached its source. The first version
  always sent it to them. After every power loss with a late server, substitutes then stored markers and fetched that data out of turn; `TrimsDuringBackfill` showed it.
- **A zeroing is not sparse during a replay.** It would skip the hole that the marker of an earlier write is about to fill.
- **A replay is itself a write.** A second rollback can remove the marker, so the entry returns to the log with the new members' positions.
- **An ordinary restart replays nothing,** because the partner has been complete throughout.
- **A request has at most 256 writes.** The first version had no limit, so one frame of 16 MiB could have blocked a server's loop until its eviction.
- **Writes of older attach epochs are dropped.** Another owner may have read the older data, and a marker would turn that into `EIO` long afterwards.

## Cost

- 16 bytes in each write's reply, with one allocation at each end, and about 200 bytes in the host for each write of the last 250 to 500 ms. No wait and no etcd write. The CPU time was not measured.
- After a restart without a continuous partner, a group's first read waits for one more round trip.
- Sectors whose only copy is gone for good give `EIO` instead of older data.
- A host can mark sectors of its own disks as lost. A rebuild retries each page with a marker for 2 s, so a hostile host can slow one down (from reading).

## What remains

The first version kept the log in the agent's memory, and put a restart and a handover into the fault model although the proof does not cover them. That became [STALE-21](STALE-21-replay-log-ends-with-agent.md).

## Changed checks

- `SafetyRules.*/DetectStaleStore` and `VerifyAfterRestart` run without replays, which hid the removal of those rules.
- `FaultExcusesTest.ARollbackExcusesOnlyTheWritesSinceItsImage` reboots the host, because it needs a stale read.
