# QOS-4: a deep queue in one group takes the other reservations

Found by an independent test of rates (model-labelled). Partly fixed.

- **Symptom:** Beside 1,024 writes to one stripe, other disks got half of their reservations. The agent now runs overlapping writes in turn, which hides that case,
  but writes to many stripes of one group did the same.
- **Cause:** Skewed fragments yield for at most 3 s, and nothing bounded their backlog at a server. Once it was older, they took most of the device.
- **Fix:** A fragment gets no deadline while its disk is skewed at one of its servers, and has a second of its even share plus 128 units in flight there.
- **Test:** `SlowQosOverload.DeepQueueInOneGroupMissesAlone`; `hot_stripe_with_deep_queue_starves_other_reservations.py --one-group`.
- **Cost:** The skewed disk's later requests wait at its host meanwhile, also those for other servers.

| In the simulator | Missed windows | Lowest window |
| --- | --- | --- |
| before, one seed with and without a manager | 53% and 59% | 19% |
| after, 6 of 12 further seeds | none | |
| after, the other 6 | up to 11% | 86% |

**What remains.** The closed loops with the largest reservations fall from 160% to about 95% within seconds, with a p99 of 1 s. The probable cause, which is not traced:
they get their surplus at the other servers, so their due fragments gather at the hot one. They then count as skewed themselves, and yield for 1 s with their whole queue.

An independent test (model-labelled) showed this on processes, with one of four servers lost, two backups and 74% reserved (`--one-group --lost-server`).
The lowest windows of five runs on a shared machine were 72 to 93%, and were reported as `queue_depth`. They were 42% and 78% in 88abd4d, and 156% with evenly spread writes.
