# An agent offloads only batches of 400 us

## Problem

Saturating 8 KiB reads took 17% more CPU time than with 0.2.1, all of it in the agent. Since [785b3ca0](agent-speed.md#each-step) it hands its socket calls to I/O threads from 50% of its loop, which gained 21% of the rate.

The bug fixes after 0.3.0 are not the cause. On four cores, where an agent starts no thread, three alternating runs of `benchmarks/compare.py` gave these CPU us per request:

| Build | 8 KiB read: all; agents | 8 KiB write: all; agents |
| --- | --- | --- |
| 0.2.1 | 29.7 (29.4-30.6); 12.9 | 78.8 (74.8-79.2); 26.3 |
| 278259cf | 27.1 (26.3-28.4); 11.7 | 82.0 (81.0-88.8); 24.4 |
| 6324e461 | 26.5 (26.4-26.7); 11.3 | 82.2 (77.7-82.3); 24.4 |

## Options

Commit a01cc6e6 reads the threshold from the environment, and its servers offload from 97%. `compare.py --seconds 2` on 16 idle EPYC cores, with medians and ranges of three alternating runs.
**Compare only within a series:** 0.2.1 itself differs by 15% between the first and the third. The first waited 77 s for its hypervisor.

| Series | Utilization; batch, us; threads | 8 KiB reads/s, thousands | CPU us: all; agents | 8 KiB writes: thousands/s; CPU us | 1 MiB reads/s; CPU us |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.2.1 | 144 (140-147) | 35.5 (34.5-36.5); 15.5 | 84; 81 | 1,615; 4,840 |
| | 50%; 100; 3, as in 0.3.0 | 172 (171-180) | 41.9 (38.6-42.2); 21.3 | 85; 85 | 1,949; 4,020 |
| 2 | 97%; 120; 3, about as in 0.2.1 | 149 (136-149) | 37.6 (36.6-40.4); 18.2 | 80; 86 | 2,139; 3,670 |
| | **50%; 400; 3 (kept)** | 154 (143-158) | 36.1 (35.0-38.3); 17.3 | 78; 88 | 2,467; 3,750 |
| | 50%; 200; 1 | 147 (138-148) | 41.4 (41.0-44.6); 19.7 | 80; 88 | 2,091; 3,350 |
| 3 | 90%; 250; 2 | 151 (150-152) | 39.1 (38.2-39.8); 19.3 | 82; 85 | 2,382; 3,670 |
| | 97%; 300; 3 | 141 (140-144) | 38.6 (37.5-39.6); 18.5 | 75; 87 | 2,053; 3,520 |
| | 0.2.1 | 128 (127-130) | 40.9 (40.6-40.9); 18.6 | 77; 88 | 2,156; 4,500 |

The cost is in the number of hand-overs, not in the utilization from which they start. With 400 us, a thread takes 200 us of transfers for each wake-up instead of 50.
That row has the least CPU time of its series and the highest rates of reads, although the ranges overlap. [An earlier series](agent-speed.md#tried-without-gain) measured its cost against 100 us: 4% of the 8 KiB reads.

**A wrong guess:** that a single I/O thread would be the cheapest. It took the most CPU time for 8 KiB reads.

## The final comparison

At e2428844, with ThinLTO too, 8 KiB reads take 37.7 us (32.4-41.4), against 38.3 (36.5-39.1) for 0.2.1 and 43.0 (38.6-43.4) for 0.3.0.
**Their rate is 15% below 0.3.0's:** 143,600 (138,300-171,000) against 169,200 (169,100-186,200). So the 4% above was a wrong estimate; no series had 100 and 400 us side by side.
With ThinLTO and 100 us, [another series](link-time-optimization.md) had 8% more reads than without ThinLTO, at 5% more CPU time than 0.2.1. The threshold thus trades about a fifth of the saturated rate for about 7% of the CPU time, by an estimate across series.
