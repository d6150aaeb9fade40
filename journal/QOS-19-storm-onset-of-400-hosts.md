# QOS-19: reservations were missed when 400 hosts started a storm

Found by `SlowQosNetwork.FourHundredHostsStartAStormAtOnce`, which passed at 88abd4d. Its disks use 1 MiB
each, so their writes overlap, and the fix of VM-3 runs those one at a time. Each row is one run of the test's seed.

| Build | Missed windows | Lowest share | Reserved p99 |
| --- | --- | --- | --- |
| 88abd4d | 0 of 1,584 | 1 | 115 ms |
| with the order of VM-3 | 10 of 1,583 | 0.948 | 290 ms |
| that order switched off | 2 of 1,583 | 0.998 | 143 ms |
| the order, and 8 MiB for each reserved disk | 10 of 2,304 | 0.947 | 290 ms |
| the order, and blocked writes counted in `HeadroomMeter` (reverted) | 11 of 1,583 | 0.948 | 289 ms |
| the order of VM-26 | 11 of 1,583 | 0.945 | 299 ms |
| that order and the fix | 0 of 1,583 | 1 | 107 ms |

- **Cause:** A disk stops being light once it queues over 512 KiB. `LightAllowance` did not see the requests that wait for overlapping ones, so backups
  stayed light, and sent their saved allowance with priority.
- **Fix:** Those requests count towards that queue.
- **Test:** That test asserts every window again. `DispatcherTest.BlockedRequestsCountTowardsTheQueueOfALightDisk`.
- **Cost:** None known.
