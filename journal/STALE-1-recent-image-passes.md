# STALE-1: A recent image passed as current and erased its partner's writes

- **Found by:** an independent test of admitted losses (model-labelled).
- **Symptom:** A 2 s old image passed, and 16 of 48 writes were then erased on its partner.
- **Cause:** Positions reached etcd every 15 s, and a complete source replaced confirmed versions.
- **Fix:** Each server records its position every 250 ms and at a stop. A member offers confirmed versions that its source lacks.
- **Test:** `StaleStore.*`, `UndetectedRollback.*`. A fifth of the seeds without damaged sectors or a full pool end with a rollback and the partner's
  late return. Of 2,000 seeds, 183 did, and 44 of them read older data, within the shorter excuse.
- **Cost:** Up to 4 small etcd writes per second and server, 256 per pool. A last copy that lacks one recorded commit is now refused.
  Older releases ignore offers.

## What stays undetected

A write is acknowledged by A and B, the pool and the host lose their power before the next record, and A starts from an image without the
write. Every node but B is then in the state that a power loss just before that write leaves, in which the pool must serve without B. Only
a third durable record before each acknowledgement, or a wait for B after every power loss, could tell the two apart.

A host that survives knows more. [STALE-19](STALE-19-host-replays-recent-writes.md) uses that.
[The protocol](../docs/protocol.md#an-undetectable-rollback) lists the writes that the partner cannot restore.
