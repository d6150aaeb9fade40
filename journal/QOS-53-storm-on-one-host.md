# QOS-53: 400 greedy disks on one host cut its reserved disk to 0 IOPS

Found by an independent stress test on a real cluster (model-labelled).

- **Symptom:** At 17% reserved, the disk missed all 341 windows. Greedy disks stalled for up to 16 s. The events named the network and a failover.
- **Cause:** Every bound was per disk, and the connection is shared. Each disk of a storm starts light, and light fragments use the priority connections. At 16 MiB of them in its fair queue,
  the server stopped reading. Due requests and pings waited behind them, so the host took its routes for failed, which gave the false causes.
  A surplus connection had no bound either. Behind 16 MiB, requests ran in arrival order, and overdue reports did not reach them.
- **Fix:** `ServerLink` bounds both sums below the server's bounds. Further light fragments become surplus. Further surplus waits in the host, in a `DeviceScheduler`, which keeps weights, deadlines and overdue reports.
- **Rejected, by reasoning:** A bound in `ScheduledFlow` would count fragments that wait in a session, such as those of an unavailable group, against healthy servers. One bound at the host's gate would let a slow server block the others.
- **Cost:** A host has at most 12 MiB of surplus at one server, instead of 16 MiB on each path. While a storm starts on its host, a light disk can wait in that queue.

The simulator, with one host and four servers of 1,500 units/s:

| Greedy disks | Windows missed, before | After | Longest stall, before | After | Utilization, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 400 with 8 reads of 64 KiB | 240 of 240 | 0 | 8.0 s | 5.2 s | 44% | 97% |
| 300 with 8 writes of 64 KiB | 234 of 234 | 0 | 12.6 s | 5.7 s | 21% | 96% |
| 1,200 with 8 reads of 8 KiB | 76 of 259 | 0 | 4.8 s | 4.8 s | 93% | 100% |
| 1,500 with 16 reads of 64 KiB | 0 of 259 | 0 | 10.4 s | 8.7 s | 96% | 95% |

- **Result:** The original case missed none of 341 windows and had no event. Its longest greedy stall took 4.0 s.
- **Tests:** `SlowHostStorm.*`.
