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

## Dividing the reservation without a manager

P5 does not excuse a manager outage. With every manager down, a disk that took over from another got 256 of its policy's
4,000 reserved IOPS in a storm (`AggregatedReservation`, simulator).

| Option | Verdict |
| --- | --- |
| share among the disks of one host | no help across hosts; not built |
| one reservation clock per policy in each server | a server does not know its fraction of a policy's traffic; not built |
| a server divides the reservation from all disks' demands | the work per message grows with the policy's disks; not built |
| a server sums three counters per host, and each host computes the max-min level | chosen (c084c4e) |

The counters are the rate of the satisfied disks, the number of saturated disks and the number of active ones. The
manager's division of the reservation was removed, so that one mechanism runs with and without it. The first window after
each change of demand now delivers at least 4,000, on one host and on three, with each disk within 200 of its max-min share.

The limit's shares still need the manager. Lending them within a host looks safe but is not: the manager may move the
lender off a silent host and give its share to the new owner, while the borrower keeps using it. A disk that a frozen
share holds below the policy's reservation is reported instead.
