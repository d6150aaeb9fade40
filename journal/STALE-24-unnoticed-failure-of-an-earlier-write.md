# STALE-24: An idle host did not notice that an earlier write was at risk

- **Found by:** a [review](review-of-the-fault-model.md) (model-labelled), and then in the simulator and on processes.
- **Symptom:** A host writes to A and B, then to C and D. A and B lose their power, and the host 1 s later. A starts from an image without the write, and the disk reads older data.
- **Cause:** An idle host never learned that etcd had a write's position. It could not watch every server for good, so it watched those of its newest write, twice.
- **Fix:** The answer to a ping has the server's recorded position. At each tick of 250 ms, the host pings the servers of its logged writes that have been silent for a tick, on their best route.
  One without an answer at the next tick counts as failed. That takes at most 750 ms, whatever the route's adaptive timeout of up to 1 s.
- **Test:** `EarlierWrite.*`, each at five phases of the tick; `IdleHost.PingsTheServersOfAWriteOnlyUntilEtcdHasTheirPositions`.

## Options

Stale reads in five phases:

| Pings | A and B fail together | B fails 600 ms after A | Both fail 1 s into an outage of etcd |
| --- | --- | --- | --- |
| the servers of the newest write, at two ticks | 5 | not run | not run |
| each server, once after its last write | 0 | 5 | not run |
| also the server with the last copy, at each tick (03819ed9) | 0 | 0 | 5 |
| **the servers of every write that etcd does not cover** | 0 | 0 | 0 |

Saving every write that stays unrecorded for 750 ms needs no failure detection, and was rejected on paper: with 192 servers a record takes that long, so every host would save all the time.

## Cost

- About 14 bytes in the answer to a ping.
- A server with traffic gets no ping. Any other gets one per 500 ms until etcd has its position, which with up to 64 servers is usually the first.
  An idle host exchanges 8 frames per second as before, and 16 with one write in an outage of etcd (simulated, with 8 and 32 servers).
- While a server is down, hosts with one of its unrecorded writes ping the partner until the group no longer counts on that copy.
- One scan of the log per tick. No CPU time was measured.

## The rate test that both fixes flipped

`SlowQosFairness.BurstsAndReconnectsGainNothing/LiveManager` fell from 96.07% utilization to 94.86% with 03819ed9, and to the same figure with this fix. So the added pings were not the cause:
both only removed the same pings under load. Twelve other seeds gave 95.1 to 96.2% without the fix and 95.3 to 96.2% with it, and the low ones had stalls of up to 2.5 s.

The stalls were those of a livelock. The test's client reconnects every 100 ms, and resends its 64 requests. They queued behind their originals, until each reply came after the close of its connection.
A flow now keeps a smaller window per server while fragments of discarded requests are in flight. Six seeds, the test's and five of the worst:

| Window per server, in units | Utilization | Longest stall |
| --- | --- | --- |
| 128, about as before | 94.9 to 96.0% | 1.10 to 2.19 s |
| **32, a flow's least window** | 96.0 to 96.2% | 0.16 to 0.29 s |
| 8 | 96.1 to 96.2% | 0.08 to 0.20 s |

8 would slow a disk more while a discarded write waits for space or for a server. `SlowTenthOfThePool`, which 03819ed9 also flipped, passes with this fix; that flip was not traced.
