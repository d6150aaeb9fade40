# ADMIN-11: a leader that does not answer in a large pool

Found by an independent test of growth and of the documented limits (model-labelled).

- **Symptom and cause:** The API was down for 53 s after a failover with 400,000 disks: etcd counts the whole range of each page.
  `undrain` with 8,192 groups took minutes: each moved home compared the addresses of every group's servers.
- **Fix:** `RangePager` ends a page with the common prefix of the previous one, for every paged read. `HomeBalancer` makes the same moves from arrays.
- **Test:** `RangePager.ReadsEveryKeyOnceAndMakesEtcdCountFew`, `HomeAssignment.MovesThousandsOfHomesWithinSecondsOfCpuTime`.
- **Cost:** Up to four times as many requests for a range of several pages.
