# ROUTE-4: large packets

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** Routes that drop large packets stalled disks. Unsolicited notices and small pings counted as proof of a route.
- **Fix:** Unsolicited notices no longer count. A new relay and a suspect route must carry a large ping and its large answer.
- **Test:** `PartialRoute.AHostLeaves*`.
- **Cost:** 16 KiB in each direction per new relay or test write. Servers of 88abd4d send no large answer.
