# Aggregated policies

One limit must hold for a set of disks on several hosts, in every 5-second window, with every manager down.

| Option | Without a manager | Verdict |
| --- | --- | --- |
| expiring grants | disks stop, or run unlimited | breaks P3 or P4; not built |
| a fixed even split | holds | one busy disk of three gets a third; not built |
| durable shares, lowered and confirmed before another is raised | holds, with frozen shares | chosen |

Each disk's record has its share and, during a decrease, the most that its host may still enforce. A new leader can
therefore continue a transfer safely. Hosts need no code for aggregation, except that they confirm a decrease only
once the requests that they released ahead of the rate are paid for.

## Measurements

Simulator, limit 1,000, measured at the NBD clients (`tests/simulation/aggregated_policy_test.cc`).

| | Rebalanced every 1 s | Every 500 ms (chosen) |
| --- | --- | --- |
| one busy disk of three, lowest window | 961 | 961 |
| three on/off disks, 8 KiB, mean | 638 | 718 |
| the same with 1 MiB requests | 768 | 806 |
| highest window of any test | 988 | 987 |

Steady demand causes no write to etcd.

## A wrong guess

The reservation was first divided like the limit: 5% of an even share for an idle disk, and 25% above the measured rate
for an unthrottled one. A single busy disk then got 3,822 of 4,000 reserved IOPS in a storm. A limit needs the idle
share so that demand can show; a reservation does not, because the disk also gets surplus. Idle disks now keep 1 IOPS,
and a disk that runs above its share counts as demanding more. The test then passed; the two changes were not measured
separately.

The cost: without a manager, a disk that wakes up has almost no reservation. Giving idle disks an even share on top
could commit twice the reservation, at other tenants' expense.
