# QOS-19: reservations are missed when 400 hosts start a storm (open)

Found by `SlowQosNetwork.FourHundredHostsStartAStormAtOnce`, which passes at 88abd4d and is now expected to fail. Its disks use 1 MiB
each, so their writes overlap, and the fix of VM-3 runs those one at a time. Each row is one run of the test's seed.

| Build | Missed windows | Lowest share | Reserved p99 |
| --- | --- | --- | --- |
| 88abd4d | 0 of 1,584 | 1 | 115 ms |
| with the order of VM-3 | 10 of 1,583 | 0.948 | 290 ms |
| that order switched off | 2 of 1,583 | 0.998 | 143 ms |
| the order, and 8 MiB for each reserved disk | 10 of 2,304 | 0.947 | 290 ms |
| the order, and blocked writes counted in `HeadroomMeter` (reverted) | 11 of 1,583 | 0.948 | 289 ms |

The order causes most of the miss, but not through the reserved disks' own overlaps. Presumably it is the backups' changed pattern at the
onset, which was not traced further. Nor was the change that causes the miss without the order. The order stays, because it prevents
lost writes.
