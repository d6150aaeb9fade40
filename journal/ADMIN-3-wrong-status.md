# ADMIN-3: wrong answers from status

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** `wait` passed with an etcd member down, because readiness omitted the probed nodes. With every server dead the pool
  "survived a loss", because only running servers change the map.
- **Fix:** Readiness needs each probed node's latest probe, which is at most 4 s old. The summary counts a server as down after 5 s without a report, unless
  a host with disks reaches every server.
- **Test:** `test_procedure_works[deployment/wait_ignores_etcd_and_managers.py]`, `PoolStatusTest.PoolIsUnavailableAlthoughNoServerRemainsToRecordTheFailures`.
  The test of a member that missed a restore relied on the old `wait`, and now asserts that it blocks.
- **Cost:** `wait` returns up to 2 s later. A manager that reaches neither a server nor a host with disks reports `unavailable`, whatever the truth.
