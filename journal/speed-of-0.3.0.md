# The figures that the manual had for 0.3.0

A later series replaced these in [the manual](../docs/performance.md). It ran on another machine, so compare only within a series.

## `./run benchmark`

Runs of 4 s, and of 2 s at light load.

| Requests/s | 0.3.0 | 0.2.1 | First baseline, c9c2537 | Ceph | Times Ceph; goal |
| --- | --- | --- | --- | --- | --- |
| 8 KiB read | 179,100 (168,100-182,900) | 146,400 (142,800-150,100) | 164,400 (160,400-169,000) | 131,600 (125,400-137,200) | 1.36; 3 |
| 8 KiB write | 80,800 (78,200-87,600) | 80,500 (76,800-81,800) | 83,200 (83,100-94,500) | 22,400 (21,600-24,600) | 3.6; 5 |
| 8 KiB write, Zipf | 87,600 (84,100-91,400) | 47,500 (46,900-49,000) | 85,000 (79,300-86,000) | 21,300 (21,200-22,000) | 4.1; 5 |
| 1 MiB read | 2,857 (2,744-2,939) | 2,658 (2,576-2,698) | 1,896 (1,840-1,938) | 6,093 (5,543-6,171) | 0.47; 1 |
| 1 MiB write | 1,332 (1,312-1,354) | 1,120 (1,078-1,145) | 946 (883-990) | 1,823 (1,816-1,848) | 0.73; 1 |

| Median CPU us per request; p99, ms | 0.3.0 | 0.2.1 | c9c2537 | Ceph |
| --- | --- | --- | --- | --- |
| 8 KiB read | 41; 7.0 | 35; 7.4 | 34; 5.7 | 94; 13 |
| 8 KiB write | 96; 20 | 87; 15 | 67; 11 | 567; 58 |
| 8 KiB write, Zipf | 91; 16 | 107; 60 | 70; 11 | 605; 58 |
| 1 MiB read | 3,630; 50 | 3,950; 52 | 2,800; 43 | 1,990; 31 |
| 1 MiB write | 7,100; 122 | 8,440; 129 | 5,590; 109 | 5,990; 80 |

| Light load: p50, us; CPU us | 0.3.0 | 0.2.1 | Ceph |
| --- | --- | --- | --- |
| 16,000 paced reads/s | 412 (408-420); 159 | 424 (408-436); 165 | 659 (659-659); 300 |
| read at depth 1 | 216 (214-228); 303 | 249 (245-257); 322 | 383 (354-399); 397 |
| write at depth 1 | 375 (354-379); 604 | 403 (379-420); 719 | 1,565 (1,352-1,597); 2,163 |

**Every goal is missed.** Against 0.2.1, 8 KiB reads gain 22%, Zipf writes 84%, and 1 MiB reads and writes 7 and 19%. Uniform writes keep their rate, with a higher p99.
Saturating reads and uniform writes of 8 KiB take 17 and 11% more CPU time, and all other jobs less. The reads' increase is in the agent, which starts its [I/O threads](../docs/performance.md#settings) earlier.
The writes' is mostly in the servers, for the [index on the device](../docs/store-index.md).

## `scenarios/local-fleet.toml`

| `flowdisk-load run`, commit 9fa143d9 | Result |
| --- | --- |
| P1 to P3; the scenario has no limits for P4 | held in each run |
| P5: windows met | **99.41**, 100 and 100% |
| utilization | **94.7**, 97.6 and 98.3% |
| longest stall | 7.3, 7.1 and 7.3 s |
| runs of missed windows with an event, exempt ones included | all 41, 28 and 9 |
| steal time, beside about 2,150 s of CPU time | 93, 14 and 49 s |

With devices of 15,000 units/s, twice the file's rate, the machine is saturated. One run met **27%** of the windows, at 169,000 device units/s. P1 to P3 held, and each miss had an event.
