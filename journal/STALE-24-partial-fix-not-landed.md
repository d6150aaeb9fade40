# STALE-24: a partial fix that broke two rate tests

Commit 03819ed9 makes a host ping every server once after its last write, and at every tick a server that has the last copy of a logged write. It has its own journal entry.
In the simulator it removes the stale read when both servers of an earlier write fail together or 600 ms apart (0 of 5 each), but not when they fail during an outage of etcd (5 of 5).

With it, two of 2,873 tests fail, which pass on its parent b4b6794d:

| Test | Parent | With the fix |
| --- | --- | --- |
| `SlowQosFairness.BurstsAndReconnectsGainNothing/LiveManager` | utilization 96.07%; longest stall 0.60 s | 94.86%, against a bound of 95%; 1.29 s |
| `SlowTenthOfThePool.MissesNoWindowAfterTenSeconds/SaturatedLoops` | no missed window | at least four disks miss, down to 97.5% |

Whether the pings cost that much, or only move the timing into existing weaknesses, was not traced. The bounds stay, so the commit is only in the history.
Three other failures after unrelated changes each had a real cause in the product ([grants](grants-after-a-rise.md), [pauses](pause-measurement.md), [returns](QOS-7-return-of-a-slow-server.md)), so trace these two before trying another form.
The [complete fix](STALE-24-unnoticed-failure-of-an-earlier-write.md) came later, and traced the first of them.
