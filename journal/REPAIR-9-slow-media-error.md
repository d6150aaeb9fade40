# A slow media error evicted a last copy repeatedly (partly fixed)

Found by an independent test of the store (model-labelled). Other disks waited 35 to 56 s.

- **Cause:** Each retry of the rebuild and the probes read the sector again, which looked like a stuck device.
- **Fix:** The store remembers a page that took over 200 ms to fail, for 200 times as long. The first read, and each later retry, can still cause one eviction.
- **Test:** `UnreadableBlockTest.AnErrorThatTakesSecondsIsRetriedOnlyAfterMinutes`
- **Cost:** A page that recovers is noticed up to 30 minutes later.
