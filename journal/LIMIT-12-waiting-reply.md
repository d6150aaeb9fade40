# LIMIT-12: a disk whose reply waits loses its share

Found in the simulator by a developer's comparison for [LIMIT-5](LIMIT-5-aggregated-excess.md) (model-labelled).

- **Symptom:** Twenty disks read 1 MiB under an aggregated limit of 200. With no fault, several kept a share of 1 and completed nothing for a minute.
  On a running pool, a pause of the servers for 2 s stalled a disk for 40 s. 88abd4d held in one run, with 17.6 s.
- **Cause:** Each report repeated the throttle of a request that waited for its dispatch, but not of one that waited for its reply. The manager saw no backlog,
  and gave the disk an idle share, at which the reply needed 128 s.
- **Fix:** The report has the throttle of the waiting reply too.
- **Test:** `AggregatedPolicy.DiskKeepsItsShareWhileALargeReplyWaits` fails without the fix, and passed at 20 further seeds.
  `admitted-rates/waiting_reply_loses_its_share.py` held in 3 of 3 runs, with at most 13.7 s for a request that costs 12.9 s.
- **Cost:** None known.
