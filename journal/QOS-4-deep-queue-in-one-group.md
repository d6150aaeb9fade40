# QOS-4: a deep queue in one group takes the other reservations

Found by an independent test of rates (model-labelled). It had two causes.

## An unbounded backlog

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

## Neighbors that counted as skewed

- **Symptom:** The misses in the table's last row. An independent test (model-labelled) got 72 to 93% on processes, with one of four servers lost, two backups and
  74% reserved (`--one-group --lost-server`). 88abd4d gave 42% and 78%.
- **Cause:** A trace of the device queues showed that a third of the neighbors' writes at the hot servers had a skew level, and waited 320 ms instead of 5 ms. Their reads
  had been steered to the idle server, which made them skewed there, and a write takes the highest level of its servers. The even share also counted servers without groups.
- **Fix:** A fragment counts equally for all members of its group, a read too. A server's even share is its part of the map's groups.
- **Test:** `SlowSkew.DeepQueueInOneGroupMissesAloneAfterTheLossOfAServer` missed over half of the windows at 16 of 16 seeds without the fix. It and the test above
  missed none at 20 new seeds. `DispatcherTest.SteeredReadsCauseNoSkew` and `ServersWithoutGroupsCauseNoSkew` fail without it. Both variants of the script held three times, at 137% or more.
- **Changed tests:** `DueFragmentsNeedNeitherWindowNorGrant` has its form of 88abd4d again. `SkewedDueFragmentsWaitOnlyForABacklog` needs four servers for a skew, and keeps its bounds.
- **Cost:** A host scans the groups once for each map. Reads that all use one copy of a group count half as much there as before.
- **Failed attempts:** The corrected share alone still missed 30 to 65% of the windows. Giving a level only to the fragments beyond the even share missed over 70% in the first test.
