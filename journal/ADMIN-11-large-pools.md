# ADMIN-11: a leader that does not answer in a large pool

Found by an independent test of growth and of the documented limits (model-labelled).

- **Symptom and cause:** The API was down for 53 s after a failover with 400,000 disks: etcd counts the whole range of each page.
  `undrain` with 8,192 groups took minutes: each moved home compared the addresses of every group's servers.
- **Fix:** `RangePager` ends a page with the common prefix of the previous one, for every paged read. `HomeBalancer` makes the same moves from arrays.
  A loading leader reports its progress, and commands wait while that grows.
- **Measured:** 18 s without the API for 400,000 disks, and 0.2 s of CPU time for the `undrain`, on three shared cores. Followers still hold no catalog.
- **Test:** `RangePager.ReadsEveryKeyOnceAndMakesEtcdCountFew`, `HomeAssignment.MovesThousandsOfHomesWithinSecondsOfCpuTime`, `test_command_waits_while_a_new_leader_loads`.
- **Cost:** Up to four times as many requests for a range of several pages.
