# STALE-1: A recent image passed as current and erased its partner's writes

- **Found by:** an independent test of admitted losses (model-labelled).
- **Symptom:** A 2 s old image passed, and 16 of 48 writes were then erased on its partner.
- **Cause:** Positions reached etcd every 15 s, and a complete source replaced confirmed versions.
- **Fix:** Each server records its position every 250 ms and at a stop. A member offers confirmed versions that its source lacks.
- **Test:** `StaleStore.*`, `UndetectedRollback.*`.
- **Cost and limits:** Up to 4 small etcd writes per second and server, 256 per pool. A last copy that lacks one recorded commit is now refused. The last 250 ms before a crash stay undetected; hosts are no witnesses. The partner restores them only if it is a member again, has them confirmed, and no new session has rewritten the sector. Older releases ignore offers.
