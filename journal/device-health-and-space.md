# Throttled and small devices

Figures are from the simulator.

## A throttled device

On separate machines, a disk with a cap of 2 MiB/s was evicted three times in 20 s. The simulator's device now has such a
cap on writes, with a burst. It showed four faults, one after another.

| Fault | Cause | Change |
| --- | --- | --- |
| The server was never evicted. | One disk's whole queue fitted into the device's window. No job waited, so the estimator used probe reads and reported the full 2,000 units/s, while writes took 700 ms. | Jobs of over 200 ms count as saturation, and the delivered rate is then judged (95b832f). |
| It rejoined while still throttled. | Probes stopped at the first good one, and the burst covered that. Adding writes to the probe did not change this. | Probes continue for 5 s (95b832f). |
| It still rejoined at 4 MiB/s. | The probes write for a quarter of their time, which that cap allows. | Timed batches of 8 MiB between the probes (f4e7904). |
| With slow writes on every device, one server was evicted. | The first change compared its delivered rate with the peers' read probes. A job also reached the shortened stuck timeout. | Peers with slow jobs report their delivered rate, and a saturated device gets 1.7 s (f4e7904). |

A batch is compared with the device's own write rate at the start, and not with its peak. The peak may come from reads, and
a healthy device with expensive writes would then never rejoin.

## A small device

Every server had the same number of groups, so the smallest device set the pool's size: writes got `ENOSPC` while the others
were less than half full.

| Option | Verdict |
| --- | --- |
| Evict a full server. | Not built. It discards good copies and the server's throughput, and acts only after the first errors. |
| Weigh the groups by device size. | Not built. Requests follow groups, so a nearly empty pool would lose throughput for nothing. |
| Move groups away above 80%. | Built (95b832f). It uses the planned move, and does nothing in an even pool. |

A server that returned with too small a device still filled up, to 105%. The guess was that it kept copying the groups that it
was leaving, but stopping those copies changed nothing. It was their new writes. It now leaves at once a group that it has only
partly copied, unless it is the successor that a merge would need.

The first tests used a device of 32 MiB at 2,000 units/s, which fills in about a second, and got `ENOSPC` before any move
could end. Holding writes during the moves would cover that, but a real device has minutes. The tests now leave 5 s, and the limit is
documented.
