# REPAIR-9: a slow media error evicted a last copy repeatedly

Found by an independent test of the store (model-labelled).

- **Symptom:** Other disks waited 35 to 56 s. In a pool of two servers, a read waited 14 s although the other copy was intact.
- **Cause:** One late read looked like a stuck device, which is evicted even if it has a last copy. Each retry of the rebuild and the probes read the sector again.
- **Fix:** The store remembers a page that took over 200 ms to fail, for 200 times as long. A server that completes other jobs and its commits
  is evicted only if every group stays available, and its queue does not drain for that read. After 3 s, it sends a client's read to a healthy copy.
- **Test:** `DelayedMediaError` (19 s and 14 s without the second half of the fix), `UnreadableBlockTest.AnErrorThatTakesSecondsIsRetriedOnlyAfterMinutes`, `InflightWindow`
- **Cost:** A page that recovers is noticed up to 30 minutes later. Each read arms a timer. A drive that serves nothing during its retries still counts as stuck.
