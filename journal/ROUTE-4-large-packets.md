# ROUTE-4: large packets

Found by an independent test of replication (model-labelled).

- **Symptom and cause:** Routes that drop large packets stalled disks. Unsolicited notices and small pings counted as proof of a route.
- **Fix:** **Partial.** Unsolicited notices no longer count, and a relay must carry a large ping. Servers do not yet honor `Ping.reply_data_bytes`, so dropped replies still stall.
- **Test:** `PartialRoute.AHostLeaves*`, expected to fail.
- **Cost:** 16 KiB per new relay or test write.
