# Speed after the new rate control

## Problem

The surplus gates, write credits, smaller first window, second connection and loop slices were designed in the simulator.
Nobody had timed the data path with them.

## Method

Three series, each on a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. Its hypervisor had other guests;
"steal" is the time for which all its threads together waited during a run. The commits alternate. The fio jobs are those of
`benchmarks/fio_jobs.py`, with TLS, on tmpfs and 16 cores, for 3 s unless stated. The storm is
`TMPDIR=/dev/shm flowdisk-load run scenarios/storm.toml --set seed=N`, with each commit's own file. The later file is harder:
a quarter of its requests are unaligned, and its payment disks have depth 16 instead of 32. Cells list the runs in order.

## Series 1: 6332a21 against dfdc1e0

Each run has the storm first, then fio. The idle 1 MiB figures are medians of seven requests, 300 ms apart.

| Measure | 6332a21 | dfdc1e0 | Change of the median |
| --- | --- | --- | --- |
| steal, s | 7, 33, 50 | 14, 2, 44 | |
| 8 KiB reads/s | 159,143; 161,696; 142,975 | 148,493; 148,135; 145,577 | -7% |
| 8 KiB writes/s | 104,084; 101,421; 81,164 | 91,996; 86,950; 85,365 | -14% |
| 1 MiB reads/s | 2,484; 2,421; 2,318 | 1,995; 1,853; 2,013 | -18% |
| 1 MiB writes/s | 1,333; 1,328; 1,316 | 926; 1,003; 1,212 | -24% |
| depth-1 read p50, us | 222, 249, 285 | 224, 261, 261 | within the range |
| its p99 | 1,090; 1,368; 643 | 586; 618; 922 | |
| depth-1 write p50, us | 305, 354, 371 | 293, 346, 317 | within the range |
| its p99 | 1,450; 1,303; 1,352 | 1,958; 2,343; 1,942 | +45% |
| idle 1 MiB write, ms | 4.8, 4.7, 4.8 | 5.3, 4.7, 5.3 | +10% |
| idle 1 MiB read, ms | 3.0, 2.6, 3.4 | 3.4, 3.4, 3.3 | +14% |

The CPU time per 1 MiB request was lower at dfdc1e0, so something throttled those jobs.

## Series 2: removal, at 2344ed4

One cluster, with temporary switches that a shared page set at run time, in random order. Steal was under 0.4 s.

| Removed | 8 KiB writes/s | 1 MiB reads/s | Their p99, ms | 1 MiB writes/s | Their p99, ms |
| --- | --- | --- | --- | --- | --- |
| nothing | 92,574; 90,777; 95,214 | 2,429; 2,408; 2,598 | 61-64 | 1,252; 1,311; 1,303 | 105-113 |
| delay limit | 93,528; 92,329; 97,887 | 2,631; 2,382; 2,365 | 58-62 | 1,335; 1,344; 1,324 | 101-110 |
| delay limit, ramp | 93,414; 88,707; 93,747 | 2,460; 2,395; 2,746 | 39-42 | 1,291; 1,390; 1,422 | 73-81 |
| delay limit, backlog bound, credits | 92,312; 94,292; 97,669 | 2,352; 2,417; 2,373 | 62-66 | 1,287; 1,312; 1,320 | 101-110 |
| delay limit, flow window | 96,499; 90,208; 96,598 | 2,535; 2,423; 2,339 | 60-65 | 1,411; 1,386; 1,480 | 104-107 |
| delay limit, slices | 93,840; 90,411; 97,400 | 2,536; 2,293; 2,467 | 61-63 | 1,346; 1,388; 1,264 | 106-114 |
| all of these | 92,980; 95,814; 96,744 | 2,819; 2,527; 2,511 | 39-42 | 1,484; 1,467; 1,584 | 63-68 |

- The large gaps of series 1 were absent even with nothing removed. Their cause is **not known**. The commit, the steal
  and the preceding storm all differ between the series.
- The ramp causes the higher p99 at 1 MiB. In 3 s, the first 64 requests are over 1% of all.
- The flow window costs 1 MiB writes about 6%. The release has a window too.
- Wrong guesses: the credits, the slices and the delay limit each cost nothing beyond the noise here.

## Series 3: 6332a21 against b0c0d33

fio first. Only b0c0d33 then ran the storm, which its steal includes.

| Measure | 6332a21 | b0c0d33 | Change of the median |
| --- | --- | --- | --- |
| steal, s | 0.8, 0.2, 0.2 | 4, 17, 6 | |
| 8 KiB reads/s | 155,493; 162,932; 154,508 | 146,000; 152,113; 154,567 | -2% |
| 8 KiB writes/s | 99,807; 109,032; 97,303 | 90,538; 94,120; 91,988 | -8% |
| the same for 8 s | 94,274; 107,435; 103,115 | 94,985; 98,039; 93,695 | -8% |
| 1 MiB reads/s | 2,548; 2,632; 2,446 | 2,489; 2,412; 2,445 | -4% |
| the same for 8 s | 2,598; 2,369; 2,520 | 2,449; 2,459; 2,672 | -2% |
| 1 MiB writes/s | 1,380; 1,482; 1,312 | 1,315; 1,286; 1,360 | -5% |
| the same for 8 s | 1,457; 1,376; 1,433 | 1,393; 1,355; 1,577 | -3% |

The loss of 8 KiB writes does not shrink in a longer run, and removing all six parts gained only 3.5%. Their total CPU time per
request is unchanged. One `perf` profile per commit of a host's loop thread, on a busy machine, shows no new hot function: the
program's own code went from 26.6% to 28.4% of the samples, and clock reads from 1.6% to 2.2%. Nothing was changed, since no
single part explains the gap.

## The storm

9,775 windows. The p99 is that of the worst payment disk. At the later commits, splits at stripe boundaries took another
2.6 to 2.7% of the devices, which the utilization does not count.

| Commit | Seed | Steal, s | Windows met | Utilization | p99 idle, ms | p99 in the storm, ms | Shares against the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6332a21 | 22714 | 7 | all | 98.1% | 1.6 | 16.7 | -19 to +5% |
| | 20240 | 33 | all | 98.4% | 1.6 | 10.9 | -24 to +4% |
| | 4880 | 50 | all | 98.4% | 1.5 | 11.1 | -29 to +4% |
| dfdc1e0 | 23810 | 14 | all | **94.2%** | 1.6 | 19.9 | -8 to +6% |
| | 9706 | 2 | all | 95.5% | 1.7 | 7.5 | -9 to +7% |
| | 24707 | 44 | **9,433** | **91.9%** | 1.4 | 274 | -21 to +17% |
| b0c0d33 | 7893 | 4 | all | **90.2%** | 1.6 | 11.1 | -18 to +21% |
| | 4050 | 17 | **9,772** | **94.4%** | 1.8 | 103 | -8 to +8% |
| | 11390 | 6 | all | **94.98%** | 1.3 | 7.7 | -15 to +12% |

Five of the six later runs fail the file's expectation of 95%. The splits explain the best runs, but not that of seed 7893.
No missed window had an event. Neither cause was investigated.
