# The constants of rate control

[The manual](../docs/qos.md) describes the mechanisms. Periods that are not listed are fixed fractions of the first three
(`src/qos/control_periods.h`). "Measured" means that the value won a comparison, and "chosen" that it has no derivation.

| Constant | Value | Derivation |
| --- | --- | --- |
| averaging time | 20 ms | the longest feedback delay that the budget is designed for |
| longest lateness | 100 ms | what a window does not owe; within the margin's 150 ms |
| trend time | 1 s | ten times that, so that a workload's change differs from a queue |
| reservation margin | 1.03 to 1.15 | a pause of 150 to 650 ms in a window of 5 s |
| ahead factor | 1.25 | above the margin and the variation of a disk without surplus |
| floor | 0.07 | `1 - 0.9 x 1.03`, from P5 and the margin |
| share of the light disks | 0.1 | what P5 leaves unreserved; at 0.07 they queue when they need nearly that much |
| light disk: rate, burst, queue | 100 units/s; 256 units; 8 fragments | chosen; two large requests; measured at a storm's onset |
| skew: slack, highest level | 8 to 64 units, 3 | half of a request; 3 s are well within P3 |
| largest floor | 0.5 | Due fragments never get less than the surplus. |
| background, scrub and urgent weights | 0.25, 0.02, 16 | a fifth of the surplus; within the 5% that the utilization goal leaves; measured |
| device window: gain, slack | 2, 1 MiB | A write waits for two commits; one commit. |
| device window: step, drain time | 1.25, 1/300 | It follows the median sample; drains stay out of a p99. |
| full depth | 0.75 of the peak | Random arrivals stay below it up to a mean depth of about 80. |
| target lateness | 40 ms | Twice that, which stops the surplus, is within the longest lateness. |
| device's part of a latency bound | 0.25 | measured |
| delay of surplus that priority requests pass | 50 ms | measured: 100 ms lost 6% of a saturated link |
| least delay target | 0.4 ms | P5's 0.5 ms, less an allowance for the slower of two copies |
| least queue | 16 units | two fragments; fewer are a transfer or jitter |
| growth | 0.25 | measured: with 400 hosts, a faster ramp outruns the reports of its queue |
| nominal rates | half of the device; 10,000 for a forwarder; 100,000 for a host | chosen; they affect only an idle node's first burst |
| wake-up interval | 250 us | below the least delay target |
| interval of a host's delay reports | 2 ms | Two hosts give a median in each update of 5 ms. |
| writes without credit | 2 units | an unaligned 8 KiB; 6 MiB for 400 hosts |
| surplus slice of a loop | 200 us, or a tenth | half of the least delay target; P3's floor on a saturated CPU |
| window: per server, at most at one | 4, 16 fragments | keeps a disk in every fair queue; chosen. At most 4 while a closed connection's requests are in flight, so that its resends are answered in time. |
| doublings of a weight | 4 | A hot range may reach 2 of 16 servers, plus one spare. |
| demand of a congested disk | 2 x its rate | lets it grow, and bounds what stays unused |
| grant tolerance | 5% | half of the fairness goal |
| grant refresh and validity | 3 periods each | survives a lost refresh |
| overdue time, shallow queue | 7 s, 1 MiB | leaves 3 s of P3 for the service; one large request |
| wait of an overdue job at a node, its largest share | 1 s, 0.5 | a third of those 3 s; reserved disks must not stall either |
| read steering: age of a report, random factor | 500 ms, 1 to 4 | chosen; measured with 96 servers |
