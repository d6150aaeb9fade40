# CPU time and link queues in the simulator

## Problem

The release met every window in the simulator, and 55 to 59% of them on 33 machines. Work took no time in the
simulator, so a loop never had a backlog. A new rate control could not be judged on machines, at a core-hour per run.

## Design

- **The loop has phases.** A machine with a CPU model queues its ready events, and runs them as `linux_loop.cc` does:
  inputs, up to four rounds of timers, sends. One FIFO for all events would have been simpler, but a request passes a
  read, a timer and a flush, and would have waited for three rounds of the backlog instead of one. It was not built.
- **Sockets charge the time,** per call, per message and per byte, so src/ needs no hook. The costs at speed 1 (4 us, 2 us
  per frame, 3.2 us per 8 KiB) are rounded from the roofline table in docs/performance.md.
- **A link is two FIFO queues, with a window per connection.** Bytes beyond the window wait in a socket buffer that
  `get_queued_bytes` does not show, as on Linux. The older `MachineConditions` queues a whole flush of up to 2 MiB at
  once. It stays for the tests that use it.
- **Cases write zeros.** The simulated device stores no zero page, and stamps are not computed. `verifies_data=true` restores both.
- **Most pools are scaled down** to 20,000 device units/s, which costs about 3 s of a core per run. `network-bound` is
  at full scale, and costs about 15 s.

## Calibration

All figures are for the release's rate control: the sources of 9060bf4, whose src/qos equals that of 6332a21. The target is
network-bound.toml on 33 machines. Short runs with seed 1; the worst window is a settlement disk's.

| Servers | Worst window | Backups' device units/s | Payment p99 |
| --- | --- | --- | --- |
| *measured on machines* | *25%* | *145,000 to 146,000* | *85 to 159 ms* |
| link of 42,000 as the limit, CPU 0.5, 5% steal | 100% | 137,000 | 20 ms |
| the same with 15% steal in pauses of up to 15 ms | 100% | 123,000 | 28 ms |
| link of 42,000, CPU 0.27, 3 ms of jitter | 78% | 131,000 | 20 ms |
| link of 42,000, CPU 0.225, 12% steal | 89% | 121,000 | 29 ms |
| CPU 0.25 as the limit, 5% steal | 26% | 196,000 | 73 ms |
| CPU 0.19, 5% steal | 20% | 148,000 | 680 ms |
| CPU 0.235, 20% steal, pauses of up to 9 ms | 35% | 143,000 | 81 ms |
| **CPU 0.24, 21% steal, pauses of up to 6 ms** | 26% | 147,000 | 170 ms |

The first guess was wrong: a slow link does not reproduce the failure, with or without steal. A saturated loop does. A
likely reason is that its wait counts partly as time in the server, which the release subtracts before it looks for a
queue; that was not isolated. The real machines spend their CPU on tunnels, so both descriptions fit them.

| Set-up | On machines | Simulated |
| --- | --- | --- |
| `network-bound`, 36 s, three runs: windows met | 55.5, 57.1, 59.0% | 59.4, 56.5, 58.9% |
| worst window; backups; payment p99 | 25%; 145,000 to 146,000; 85 to 159 ms | 26 to 30%; 146,000 to 147,000; 128 to 202 ms |
| backups limited to 600, 1,000, 1,500: windows met | 98.1, 98.5, 100% | 100% in each |
| their device units/s; payment p99 | 24,000, 41,000, 61,000; 20 to 24 ms | 24,000, 41,000, 61,000; 18 to 21 ms |
| the best fixed limit, seeds 1 and 2 | not measured | 2,625 and 2,687, with 107,000 and 109,000 |
| four servers on one core (`one-core`), three runs: worst window | 4 to 20% | 8.5 to 8.6% |
| 16 servers and 400 hosts, about 20% reserved: worst window | 51 to 53% | 84%; 56% with CPU 0.215 and 12% steal |
| 400 hosts, devices of 8,000, one server short of CPU: windows met; longest stall | 86%; 41 s | 74%; 10.8 s |
| one of 12 devices at 42%: worst window | 73% | 62% with half writes; 100% with 30% writes |

Only the first two rows were fitted. The model is too kind in three ways: it has no rare long
pauses, which probably cost the limited runs their 2%; its 400-host runs fail less badly than the real ones; and a pause does not
stop the link. In the run with one slow server, that server kept its groups on the machines, but 28 maps changed groups here. The
write share of the real run with 12 devices is not known.

The first two rows and the run with one slow server leave out the windows that end in the first 5 s, as `flowdisk-load` does.
The last four set-ups but `one-core` are `--set` variants of `network-bound` and `slow-server`.

## Mistakes in the tool

- The windows that end in the first 5 s were not scored, so a miss at the onset could hide in a longer window.
  Scoring them took the runs that pass from 59 to 54 of 117, together with the next change, which accounts for one.
- With every cost scaled to 1% of a core, the 16 servers of `slow-server/cpu` had an idle p99 of 28 to 81 ms. Their time now
  goes to bytes (5 ms).
- The reach was first measured with unreserved disks only. A rate control that starts the surplus slowly would have
  lowered its own reservations. It is now the higher of an unreserved and a fully reserved run.

## On processes

One run each, on a machine with a load average of about 40, so the rates are no speed figures.

| `scenarios/cpu/` | Windows met | Worst window |
| --- | --- | --- |
| `servers.toml` | 19.9% | 20% |
| `host.toml` | 19.5% | 24% |
| `coordinator.toml` | 51.4% | 48% |

Without backups, and with the new rate control, the closed loop of `servers.toml` reached 4,300, 7,100 and 7,200 against its
reservation of 6,000, and those of the other two 17,900 and 9,400. Other programs shared the pinned core. Run them on an idle machine.

## The release's rate control in every case

`flowdisk-sim-qos '*'` with seed 1: the tool of 3ed9ac6 on the sources of 9060bf4. docs/simulator.md explains the columns.
`util%` of the devices counts a request that straddles a stripe as one unit, so it cannot exceed about 92% with 89% reserved.

```text
case                                seed reserved   met% worst% stall greedy  total util% p99 idle/storm     fair%   cap scale unrep false maps
400-hosts/device                       1     5556  100.0  100.0  3.02  30701  37932  94.8    0.6/1.6       -31/+32  1.05  1.00     0     0    0
400-hosts/server-cpu                   1     5096   87.1   87.5 13.59   2410   9431  66.5    1.0/571.7   -100/+917 23.97  1.00     0     0    0
400-hosts/server-network               1     6596   97.7   95.1  3.04  28330  36956  96.7    0.7/33.5      -42/+49  1.06  1.00     0     0    0
coordinator/d16/r20/alive              1     2308  100.0  100.0  0.33  19581  24165  99.9    1.1/19.9      -51/+25 12.41  1.00     0     0    0
coordinator/d16/r20/dead               1     2308  100.0  100.0  0.44  18451  22749  99.9    1.1/24.2      -48/+13     -     -     0     0    0
coordinator/d16/r89/alive              1    10268   22.3   52.5  1.14  14715  22026 100.0    2.2/2902.3    -30/+14 13.62  1.00     0     0    0
coordinator/d16/r89/dead               1    10268   43.8   89.2  3.09    996  14748  99.9    2.2/422.2     -37/+38     -     -     0     0    0
coordinator/d4/r20/alive               1     1752   77.1   88.8  0.30  22935  25018  99.9    1.1/347.4     -47/+19 11.99  1.00     0     0    0
coordinator/d4/r20/dead                1     1752  100.0  100.0  0.35  20829  23421  99.9    1.1/32.8       -17/+7     -     -     0     2    0
coordinator/d4/r89/alive               1     7800   17.5   30.9  0.59  18845  22551  99.9    1.7/4286.1     -25/+7 13.30  1.00     0     0    0
coordinator/d4/r89/dead                1     7800   17.5   36.5  0.97  17800  21823 100.0    1.7/4881.0     -11/+5     -     -     0     0    0
coordinator/d64/r20/alive              1     2512  100.0  100.0  0.42  19687  23592 100.0    1.1/22.7       -18/+9 12.72  1.00     0     0    0
coordinator/d64/r20/dead               1     2512  100.0  100.0  0.59  21680  24985 100.0    1.1/24.7     -55/+243     -     -     0     0    0
coordinator/d64/r89/alive              1    11176  100.0  100.0  3.06   1220  15608 100.0    2.4/20.3      -23/+25 19.22  1.00     0     0    0
coordinator/d64/r89/dead               1    11176  100.0  100.0  3.14   1069  15509 100.0    2.4/19.9      -19/+30     -     -     0     0    0
device/d16/r20/alive                   1     2796  100.0  100.0  0.37  13779  19327  96.6    0.7/2.5         -2/+2  1.03  1.00     0     0    0
device/d16/r20/dead                    1     2796  100.0  100.0  0.35  13875  19402  97.0    0.7/2.5         -2/+1     -     -     0     0    0
device/d16/r89/alive                   1    12452  100.0  100.0  2.24   2053  18322  91.6    1.0/2.7       -14/+16  1.09  1.00     0     0    0
device/d16/r89/dead                    1    12452  100.0  100.0  2.09   2059  18331  91.6    1.0/2.7       -14/+17     -     -     0     0    0
device/d4/r20/alive                    1     2744  100.0  100.0  0.34  13895  19329  96.6    0.8/2.7         -2/+1  1.03  1.00     0     0    0
device/d4/r20/dead                     1     2744  100.0  100.0  0.32  13985  19415  97.0    0.8/2.7         -2/+3     -     -     0     0    0
device/d4/r89/alive                    1    12224   21.5   68.3  0.57   7957  18885  94.4    1.0/2238.0      -3/+5  1.06  1.00     0     0    0
device/d4/r89/dead                     1    12224   21.8   68.3  0.56   7947  18870  94.3    1.0/2238.0      -4/+2     -     -     0     0    0
device/d64/r20/alive                   1     2800  100.0  100.0  0.36  13677  19254  96.2    0.7/2.5         -3/+3  1.04  1.00     0     0    0
device/d64/r20/dead                    1     2800  100.0  100.0  0.36  13684  19272  96.3    0.7/2.5         -2/+2     -     -     0     0    0
device/d64/r89/alive                   1    12468  100.0  100.0  2.14   2060  18328  91.6    1.0/2.7       -14/+17  1.09  1.00     0     0    0
device/d64/r89/dead                    1    12468  100.0  100.0  2.23   2039  18313  91.5    1.0/2.7       -13/+18     -     -     0     0    0
fairness/redirected/device             1     2800  100.0  100.0  0.20  16247  19664  98.3    1.0/2.8         -0/+1  1.02  1.00     0     0    0
fairness/redirected/server-cpu         1     2748  100.0  100.0  0.35  25049  28404  89.7    2.7/86.9        -5/+3  3.48  1.00     0     3    0
fairness/redirected/server-network     1     3272  100.0  100.0  1.31  12935  16937  84.2    1.1/53.9      -43/+17  1.05  1.00     0     1    0
fairness/sizes/coordinator             1     2308  100.0  100.0  0.34  18183  21003  99.9    1.1/22.2      -39/+31 14.28  1.00     0     0    0
fairness/sizes/device                  1     2796  100.0  100.0  0.23  15216  18628  93.1    0.9/2.5         -5/+6  1.07  1.00     0     0    0
fairness/sizes/host-cpu                1     2336   98.9   94.0  0.33  19480  22337  99.9    0.8/79.6       -11/+8  1.10  1.00     3     0    0
fairness/sizes/host-network            1     3328  100.0  100.0  0.33  15521  19596  90.4    0.8/33.5      -11/+11  1.08  1.00     0     0    0
fairness/sizes/server-cpu              1     2732  100.0  100.0  0.36  28877  32205  99.9    1.2/32.8     -83/+705  9.32  1.00     0     4    0
fairness/sizes/server-network          1     3268  100.0  100.0  0.50  15730  19728  99.1    0.9/25.8      -31/+66  1.07  1.00     0     0    0
host-cpu/d16/r20/alive                 1     2336   98.1   98.0  0.83  22245  26243 100.0    0.8/56.3       -5/+10  6.05  1.00     2     0    0
host-cpu/d16/r20/dead                  1     2336  100.0  100.0  0.29  22659  26559  99.9    0.8/44.4       -5/+11     -     -     0     0    0
host-cpu/d16/r89/alive                 1    10408   18.6   27.5  0.51  22593  26724 100.0    1.5/5097.1     -9/+10 11.23  1.00     4     0    0
host-cpu/d16/r89/dead                  1    10408   17.5   27.0  0.41  22889  26809  99.9    1.5/5322.8     -9/+13     -     -     4     0    0
host-cpu/d4/r20/alive                  1     1744   40.9   77.7  0.35  24929  27101  99.9    0.7/1048.6      -2/+1  8.48  1.00     0     0    0
host-cpu/d4/r20/dead                   1     1744   43.6   85.1  0.30  24876  27073 100.0    0.8/610.1       -1/+3     -     -     0     0    0
host-cpu/d4/r89/alive                  1     7768   16.4   19.5  0.24  24887  27057 100.0    1.1/6061.5      -2/+1 11.09  1.00     0     0    0
host-cpu/d4/r89/dead                   1     7768   17.0   11.4  0.26  27055  28390 100.0    1.2/6061.5    -13/+27     -     -     0     0    0
host-cpu/d64/r20/alive                 1     2660  100.0  100.0  0.29  18492  24360  99.9    0.8/79.6        -2/+1  1.06  1.00     0     0    0
host-cpu/d64/r20/dead                  1     2660  100.0  100.0  0.36  20444  25806 100.0    0.8/53.9       -10/+9     -     -     0     0    0
host-cpu/d64/r89/alive                 1    11836   51.8   88.1  1.35   5691  19612  99.9    1.8/460.4     -14/+10 15.30  1.00     4     0    0
host-cpu/d64/r89/dead                  1    11836   55.3   85.8  1.50   5985  19694  99.9    1.8/535.8      -8/+13     -     -     4     0    0
host-network/d16/r20/alive             1     3328  100.0  100.0  0.70  13193  18963  92.8    0.8/32.8        -2/+3  1.00  1.00     0     0    0
host-network/d16/r20/dead              1     3328  100.0  100.0  0.56  12641  18739  93.6    0.8/39.8        -4/+3     -     -     0     0    0
host-network/d16/r89/alive             1    14812   18.6   51.7  1.79   8069  20337  97.4    1.2/3234.3    -15/+22 11.20  1.00     0     0    0
host-network/d16/r89/dead              1    14812   18.6   41.3  0.33  11641  19670  97.1    1.2/4475.9      -8/+8     -     -     0     0    0
host-network/d4/r20/alive              1     2952   97.3   95.0  0.51  13283  17604  87.8    0.8/122.8       -3/+3  1.04  1.00     0     0    0
host-network/d4/r20/dead               1     2952   47.3   69.9  0.39  16005  18718  92.2    0.8/1802.1      -5/+4     -     -     0     0    0
host-network/d4/r89/alive              1    13140   17.5   15.7  0.46  15699  18400  90.6    1.2/6061.5      -6/+7 16.30  1.00     0     0    0
host-network/d4/r89/dead               1    13140   17.0   15.6  0.76  15813  18505  90.4    1.2/6061.5      -7/+5     -     -     0     0    0
host-network/d64/r20/alive             1     3344  100.0  100.0  0.43  13296  19045  94.6    0.8/30.0        -3/+3  1.01  1.00     0     0    0
host-network/d64/r20/dead              1     3344  100.0  100.0  0.64  13655  19123  95.7    0.8/40.7        -4/+2     -     -     0     0    0
host-network/d64/r89/alive             1    14884  100.0  100.0  2.72   1999  21350  98.2    1.2/22.2      -12/+18  1.09  1.00     0     0    0
host-network/d64/r89/dead              1    14884  100.0  100.0  2.38   1857  21239  98.5    1.2/19.5      -21/+21     -     -     0     0    0
large-writers/device                   1    12448  100.0  100.0  7.23   2469  18479  92.3    1.0/2.7       -11/+19  1.08  1.00     0     0    0
large-writers/server-cpu               1    12136    9.4   24.3  1.73  23881  29117  97.0    2.8/10645.6    -14/+7  4.47  1.00     0     0    0
large-writers/server-network           1    14576   25.5   85.7  4.18   4169  21151  99.7    1.4/940.9      -30/+5  1.08  1.00     0     0    0
late-disk/depth-1                      1     5796   88.1   54.1  0.31  15359  19490  97.4    0.7/2.6         -1/+2  1.03  1.00     0     0    0
late-disk/distant-host                 1     5796   81.9   79.1  0.35  14283  19405  97.0    0.7/2.8         -2/+3  1.03  1.00     0     0    0
late-disk/none                         1     2796  100.0  100.0  0.29  16171  19587  97.9    0.7/2.5         -2/+2  1.02  1.00     0     0    0
late-disk/slow-host                    1     5800   81.0   49.1  0.34  13993  19326  96.6    0.7/2.8         -1/+1  1.03  1.00     1     0    0
network-bound                          1    16000   63.0   30.5  0.17 146785 159944  99.8   18.7/110.2       -2/+2  1.02  1.00     0     4    0
one-core                               1    11544   51.8    8.5  0.41  98180  99468 100.0    0.0/0.0       -92/+40 20.11  1.00     0     0    0
onset/coordinator                      1    10268   17.5   54.0  1.11  14145  21710 100.0    2.1/2779.2    -27/+12 13.82  1.00     0     0    0
onset/device                           1    12452  100.0  100.0  1.36   3072  18407  92.0    1.0/3.7        -6/+10  1.09  1.00     0     0    0
onset/host-cpu                         1    10408   15.9   27.2  0.33  22652  26703  99.9    1.5/5208.7     -6/+10  8.68  1.00     4     0    0
onset/host-network                     1    14812   42.2   96.2  1.71   2632  20825  98.1    1.2/285.9       -8/+7 14.41  1.00     0     0    0
onset/server-cpu                       1    12164   15.9   26.7  0.90  26345  31379  96.2    3.2/5558.4    -53/+44  7.42  1.00     0     0    0
onset/server-network                   1    14556   77.6   94.9  2.64   2615  20909  98.4    1.3/251.0      -8/+16  1.07  1.00     0     0    0
overload/device                        1    21016    5.0   62.6  3.02   1014  18190  90.9    1.4/4380.0    -19/+22  1.10  1.00     0     0    0
overload/server-cpu                    1    23752    4.6   41.7  1.94   6797  20208  88.7    6.9/6610.1    -67/+66  4.63  1.00     0     0    0
overload/server-network                1    24504    5.0   63.0  3.15   1103  21345 100.0    2.0/4286.1    -46/+37  1.10  0.62     0     0    0
server-cpu/d16/r20/alive               1     2732   94.6   97.2  0.63  30569  34487  99.9    1.9/193.6     -50/+61  8.70  1.00     0     0    0
server-cpu/d16/r20/dead                1     2732  100.0  100.0  0.77  29409  33057  96.8    2.0/105.5     -59/+42     -     -     0     2    0
server-cpu/d16/r89/alive               1    12164   17.5   34.7  1.12  22424  28133  91.8    3.2/5097.1    -28/+16  8.26  1.00     0     0    0
server-cpu/d16/r89/dead                1    12164   17.5   24.3  1.06  23833  29587  95.2    3.2/5208.7    -59/+31     -     -     0     0    0
server-cpu/d4/r20/alive                1     1924   39.8   44.8  1.83  30839  32520  94.1    2.8/3030.8    -91/+49  5.13  1.00     0     0    0
server-cpu/d4/r20/dead                 1     1924   39.8   55.8  1.49  31200  32777  93.3    2.8/2965.8    -78/+21     -     -     0     0    0
server-cpu/d4/r89/alive                1     8564   17.0   12.9  0.61  28832  30935  91.2    3.0/6061.5     -14/+7  5.40  1.00     0     0    0
server-cpu/d4/r89/dead                 1     8564   17.0   11.2  1.67  31259  32835  93.6    3.1/6061.5    -95/+37     -     -     0     0    0
server-cpu/d64/r20/alive               1     3164  100.0  100.0  1.04  32053  36168 100.0    1.5/41.6     -83/+163  8.29  1.00     0     0    0
server-cpu/d64/r20/dead                1     3164  100.0  100.0  1.06  32152  36227  99.9    1.8/41.6     -84/+164     -     -     0     0    0
server-cpu/d64/r89/alive               1    14092   24.7   58.0  0.93  18751  29794  99.9    3.4/2604.4   -79/+286 10.07  1.00     0     0    0
server-cpu/d64/r89/dead                1    14092   31.6   70.8  2.10   4985  18572  86.5    3.2/1548.6    -68/+51     -     -     0     0    0
server-network/d16/r20/alive           1     3268  100.0  100.0  0.62  13108  18698  92.3    0.9/39.0        -8/+4  1.04  1.00     0     0    0
server-network/d16/r20/dead            1     3268  100.0  100.0  0.60  13176  18620  92.3    0.9/39.8       -22/+8     -     -     0     0    0
server-network/d16/r89/alive           1    14556   83.2   95.3  2.85   2148  21198  99.3    1.3/173.7     -29/+26  1.07  1.00     0     0    0
server-network/d16/r89/dead            1    14556   86.1   97.2  2.04   2261  21222  99.5    1.4/131.1     -19/+24     -     -     0     0    0
server-network/d4/r20/alive            1     2828   53.9   87.1  2.35  14351  18008  89.7    0.9/480.8     -87/+46  1.04  1.00     0     0    0
server-network/d4/r20/dead             1     2828   86.1   90.3  0.99  13796  17669  87.7    0.9/305.1     -51/+22     -     -     0     0    0
server-network/d4/r89/alive            1    12596   17.0   33.1  1.54  11327  18518  90.1    1.5/4881.0    -60/+31  1.02  1.00     0     0    0
server-network/d4/r89/dead             1    12596   17.0   37.9  1.56   9812  18238  88.5    1.5/4380.0    -57/+33     -     -     0     0    0
server-network/d64/r20/alive           1     3264  100.0  100.0  0.63  15063  20148  99.8    0.9/37.3      -41/+65  1.02  1.00     0     0    0
server-network/d64/r20/dead            1     3264  100.0  100.0  0.76  15279  20126  99.8    0.9/38.1      -49/+84     -     -     0     0    0
server-network/d64/r89/alive           1    14536  100.0  100.0  2.64   2085  20950  98.6    1.3/28.2      -10/+14  1.10  1.00     0     0    0
server-network/d64/r89/dead            1    14536  100.0  100.0  2.53   2121  21053  98.9    1.4/28.2       -9/+12     -     -     0     0    0
slow-server/cpu/s100                   1    13696   36.5   90.4  2.08   2290  19105  96.6    5.1/491.3     -26/+23 58.96  1.00     0     0    0
slow-server/cpu/s20                    1    13008   53.3   52.7  3.40   1821  12588  70.5    4.8/5680.2    -63/+72 30.78  1.00     0     0   33
slow-server/cpu/s40                    1    13184   53.3   62.8  4.15   1159  14401  80.2    5.8/3305.1   -74/+132 78.16  1.00     0     0    0
slow-server/cpu/s60                    1    13360   53.3   84.7  3.01   1390  17067  88.6    5.7/725.6     -41/+50 57.33  1.00     0     0    0
slow-server/cpu/s80                    1    13536   53.3   85.4  3.06   1578  17617  90.0    6.3/535.8     -31/+30 51.37  1.00     0     0    0
slow-server/device/s100                1    12480  100.0  100.0  3.02   1225  18191  90.9    3.7/8.7       -19/+25  1.10  1.00     0     0    0
slow-server/device/s20                 1    11856  100.0  100.0  3.29    686  16923  89.0    3.4/584.3     -60/+23  1.11  1.00     0     0   48
slow-server/device/s40                 1    12000   53.6   81.6  3.65   1510  14799  76.8    3.5/1420.0    -62/+90  1.30  1.00     0     0    0
slow-server/device/s60                 1    12160  100.0  100.0  3.09   1119  17644  90.4    3.6/8.9       -17/+19  1.11  1.00     0     0    0
slow-server/device/s80                 1    12320  100.0  100.0  3.01   1174  17913  90.6    3.7/8.7       -18/+29  1.10  1.00     0     0    0
slow-server/network/s100               1    14368   99.8   99.4  3.21   1107  20138  96.2    4.1/34.2      -27/+46  1.11  1.00     0     5    0
slow-server/network/s20                1    13648  100.0  100.0  4.49    797  19241  93.1    4.2/3234.3    -25/+38  1.11  1.00     0     0   36
slow-server/network/s40                1    13824   53.1   68.4  3.76   1440  16034  80.3    4.3/2440.5    -61/+81 47.21  1.00     0     0    0
slow-server/network/s60                1    14000  100.0  100.0  3.33    954  19689  95.9    4.3/60.1      -17/+13  1.10  1.00     0     3    0
slow-server/network/s80                1    14176  100.0  100.0  3.04   1024  19886  95.7    4.3/32.1      -20/+57  1.11  1.00     0     5    0
54 of 117 runs had no missed window, no stall over 10 s and no violation
```
