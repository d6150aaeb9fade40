# ADMIN-41: servers that failed last count as up

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** With no server left to evict the failed ones, `server list`, `CAN STOP` and `flowdisk_server_up` had them up, and `server abandon` dropped a copy without `--accept-data-loss`.
- **Cause:** Only status used the observed map of [ADMIN-3](ADMIN-3-wrong-status.md).
- **Fix:** All of them use it. `CAN STOP` and an abandonment must also pass on the stored map.
- **Test:** `UnevictedServer.CountsAsDownInTheListAndForAnAbandonment`; `abandon_ignores_unevicted_partner.py`.
- **Cost:** Each such request copies the map. A failed server still counts as up for its first 5 s of silence.
