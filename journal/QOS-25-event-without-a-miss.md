# QOS-25: an event without a miss (open)

Found by `UnmetAgreement.EventsMatchTheClientsRecordOfOneDisturbance` (model-labelled), which allows such an event only after a delay of 100 ms.

- **Symptom:** A client meets every window, no request of it waits for 100 ms, and it is reported as unmet.
- **Cause:** The agent does not know a client's queue depth, or when a request arrived in the client. `UnmetDetector::detect_client_wait` takes the highest depth so far for a full queue, and spreads the arrivals evenly over that time.
  A client with that depth and a backlog sends the same requests, and does miss. At seed 45 of a21e353f, batches of 16 reached a new highest depth every 32 ms: the estimate was 100.2 ms, and the real wait 98.3 ms.
  The threshold is 97.5 ms, because the sockets' delay is unknown too.

## Attempts

"Clients" are 8,000 runs of `DetectorAgreement`, with 3,929 misses. "Batches" are 502 paced clients with batches of 8 to 32, whose latency stays under 100 ms.

| Variant | Clients: silent misses; false events | Batches: false events | Seed 45 |
| --- | --- | --- | --- |
| today | 23; 400 | 61 | false event |
| no period continues after the depth has grown | 23; 399 | 65 | none, but a simpler form of it gave one at seed 50 |
| no estimate for a period that a new slot has ended | 23; 398 | 58 | false event |
| a threshold of 100 ms | **26**; 395 | 61 | none |

None was adopted. The first two only move the events, and the third hides misses.

## The test

It excused one disk at one seed, so each new message moved the bug to a seed where it failed. These are seeds 1 to 360 of its workload:

| Build | Disks that missed; silently | False events | Their highest latencies, ms |
| --- | --- | --- | --- |
| 278259cf | 677; 0 | 7 | Poisson at 50 per second: 73, 83, 84, 89. Batches: 98. The closed loop of depth 4: 52, 87. |
| a21e353f | 661; 0 | 3 | Poisson at 50 per second: 59, 66. Batches: 98. |

Earlier builds also gave one to the other Poisson client. The bounds no longer name a seed:

- At each of 59 seeds instead of 15, no miss is silent, and the evenly paced client and the deep closed loop get no false event. The limited and the overlapping clients of the other tests get none either.
- The former 15 seeds have at most one in all. 45 other seeds have at most three in all, which is the former rate, and at most one of those follows a latency under 50 ms.
- `UnmetDetectorTest.PacedBatchesThatNeverWaitTooLongAreMet` is the expected failure. It has no cluster, so no message moves it.
