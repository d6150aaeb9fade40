# What the scenarios found on running processes

All runs were on one virtual machine with 32 hardware threads, with the stores on tmpfs. Builds and
other tests shared it, so most figures carry the load average. Current figures are in
`docs/scenarios.md`.

## The storm

`storm.toml` needs 20 to 23 of the 32 threads. In a server's profile, a third of the time is
context switches and wake-ups. Reserved disks have a fixed queue depth, so while any one of the
eight servers is descheduled they all wait, and the surplus fills the other seven.

| Commit | Variation | Load average | Windows met | Utilization |
| --- | --- | --- | --- | --- |
| c9c2537 | `nice -n -15`, which has no effect across sessions with `sched_autogroup_enabled` | 82 | 0.7% | 91.1% |
| beb4273 | from here on, each node's autogroup at -15 | 46 | 68.2% | 95.0% |
| d4608d3 | 16 client threads instead of 8 | 53 | 97.4% | 93.7% |
| e210e31 | `io_threads = 0` | 67 | 61.8% | 90.8% |
| fcf8248 | two seeds | 50, 51 | 95.2%, 75.3% | 90.4%, 88.7% |
| e36dacf | `SCHED_RR`; every process then stalled once a second | 121 | 41.2% | 88.8% |
| 7c59b95 | two seeds, little other load | 30, 27 | 85.5%, 88.0% | 87.7%, 87.4% |
| 63523b0 | congestion limiters disabled; 20 s | 45 | 95.6% | 90.7% |
| 63523b0 | `SCHED_BATCH`, without and with the limiters; 20 s | 50, 56 | 78.4%, 87.4% | 87.4%, 88.7% |
| c61962e | 20 s | 51 | 88.4% | 91.7% |
| c772a8c | the device model fixed; 20 s | 54 | 80.5% | 98.1% |
| c772a8c | the same without grants; 20 s | 42 | 99.5% | 98.3% |
| ee62544 | | 59 | 74.4% | 97.5% |
| 9f0c23b | | 69 | 53.3% | 98.4% |
| 38dd70f | three seeds, no other load | 22 to 28 | 100%, 100%, 100% | 98.3%, 98.3%, 98.2% |
| 48aa21b | another idle machine, whose threads waited 322, 222 and 183 s for the hypervisor | | 19.7%, 91.6%, 98.8% | 84.9%, 98.3%, 98.3% |
| b977330 | alternating with the previous row; 322, 201 and 171 s | | 81.2%, 99.8%, 100% | 95.7%, 98.4%, 98.3% |

The first guess for the low utilization was contention for the CPU, but it was lowest on the
quietest machine. The second was the congestion limiters, but disabling them changed nothing. The
status showed a capacity of 114,000 instead of 120,000 even on the idle pool. The cause was in the
device queue: after the event loop had been busy for a millisecond, a newly arrived due job went
first, and the model stayed idle until that job's arrival time although older jobs were queued. The
queue now replays the model with the jobs it had at each time. In a unit test with a loop that is
1 ms late half of the time, a device of 10,000 units/s delivered about 7,000 before, and 10,000 now.
The simulator had not shown this, because its loops are never late.

## A healthy server was evicted

`faults/saturation.toml` runs at normal priority beside everything else.

| Commit | Load average | Evictions |
| --- | --- | --- |
| c9c2537 | up to 126 | 0 |
| ee62544 | up to 85, beside runs of higher priority | 1: "the device slowed from 5000 to 288 units/s" |
| a529f31 | up to 69, beside runs of higher priority | 0 |

For ten seconds the whole pool had a tenth of its capacity, and one server's estimate fell below a
tenth of its peers'. Waiting longer before the eviction would not have helped, and would lengthen
the stall for a really slow device. Since a529f31, a server calls its device slow only while its
timers are punctual and its delivered rate agrees with the estimate. A simulator test that pauses a
server for 300 ms at a time reproduced the eviction. The cost: on a starved machine, a device that
is really slow stays until a request takes 1.5 s.

All three runs missed reservations while they were starved (80%, 87% and 51% of windows met). In
the last, two limit windows were one unit over. The likely cause, not confirmed, is a client that
was descheduled between reading a reply and taking its timestamp, which the agent cannot see.

## Stalls after a silent failure

Reserved disks stall 1.5 to 1.8 s. Backups stalled up to 2.7 s (e36dacf), because their 256 KiB
writes then share the remaining surplus with the rebuild. Commit 2e7d62b delayed the rebuild by
750 ms. Side by side on `faults/server-pause-no-manager.toml`, with three seeds:

| | Longest stall |
| --- | --- |
| without the delay | 2.67, 1.73, 2.07 s |
| with it | 2.18, 2.04, 1.58 s |

The gain is within the variation, and the delay extends the time with one copy, so it was removed.

## Shallow queues on many slow devices

In `faults/rebuild-at-85-percent.toml`, the closed loops of depth 16 need a latency under 16 ms
from devices that take 0.5 ms per unit and are 89% reserved. Commit 8589f2b gave a flow that is
behind with a full queue an earlier deadline than the others.

| | Without | With |
| --- | --- | --- |
| running processes, windows met in 22 s | 89.0%, 85.2% | 91.6%, 92.7%, 81.3% |
| simulator, similar pool, windows missed in three seeds | 6, 0, 31 | 13, 0, 23 |

The first two pairs looked like a gain. The third run and the simulator showed none, so it was
removed. On an idle machine (38dd70f), every window was met for 55 s. Other work then started, and
these four disks fell to 96% of their reservation.

## Other faults that the scenarios exposed

| Scenario | Symptom | Resolution |
| --- | --- | --- |
| any with a limit | Windows at 101.6% when the client was descheduled for over 35 ms | Replies count from when the client has read them: `limiter.md`. |
| `storm.toml` | 2 of 47 runs of missed windows had an event | `unmet-detection.md` |
| `faults/triple-role.toml` | Measured capacity fell from 24,300 to 10,500 at each failover and recovered by 5% a second. Utilization was 62%, and a backup's request waited 10.6 s. | `qos-congestion.md`; 88% and 2.4 s afterwards. |
| `faults/redirect.toml` | One coordinator carried 1.26 times the mean | Five servers over four coordinators give each host one double share, and hashed host names made those collide. Consecutively numbered hosts now rotate: 1.07. A few hosts with unrelated numbers can still collide. |
| `faults/forced-attach.toml` | A miss without an event | The checker's error: the client itself holds its requests while a disk moves. |

One run of `faults/triple-role.toml` (5a8b84b) beside processes of higher priority got a third of
its throughput, and redirecting its 40 hosts took 9 to 10.7 s instead of 1 s. The 200 new routes
need 400 TLS handshakes in the coordinators, so coordinators must not be short of CPU time.

## The demo

The demo stores its data under `$TMPDIR`, usually on a real disk. At 5d1acf0, beside three test
clusters on the same disk, the payment disk's p99 rose to 115 ms and it missed 1 of 151 windows,
which the pool reported. Three runs alone met every window, with a p99 of 5.0 to 5.1 ms.

## The fixes of 0.2.1 against 88abd4d

The builds ran in turn, with the stores on tmpfs, on 6 or 14 cores of a virtual machine whose other cores were overloaded. Values are the percentage of windows
met. `*` marks a run in which the machine waited over 25 s for its hypervisor. "Before" is 110ea3e, and "after" has the fixes of
[QOS-27](QOS-27-reservations-of-overlapping-requests.md).

| Scenario | Cores | 88abd4d | Before | After |
| --- | --- | --- | --- | --- |
| `storm` with 4 servers, 15 hosts and 3 settlement disks | 14 | 100, 100, 0.7*, 100 | 99.98, 77.4 | 32.2*, 15.5*, 81.5 |
| the same on a shared ext4 | 14 | 14.3* | 32.8 | |
| a noisy fleet of 16 servers of 1 GiB, 40 hosts and 1,200 disks | 14 | 69.8 | | 82.0 |
| `faults/rebuild-at-85-percent` | 14 | 100 | | 99.98, 100 |
| `faults/redirect`, `faults/triple-role` | 14 | 100 | | 100 |
| `faults/server-crash` | 6 | 100, 99.8*, 100* | | 100, 100, 99.9* |
| the other 13 of `faults/`, and `limits` | 6 | 100 | | 100 |
| `qos/slow-server` | 6 | 79.2, 100 | 23.1 | 2.0, 51.2 |
| the same: [QOS-29](QOS-29-misses-after-an-eviction.md) | 14 | 100, 100 | | 84.2, 89.7 |
| `qos/shallow-queues` | 6 | 100, 37.3, 100, 99.3 | 1.6 | 22.1, 35.9, 100, 96.5 |
| `qos/reservation-equals-limit` | 6 | 99.7, 45.1*, 83.8 | 83.4 | 66.8*, 88.6 |
| `qos/overload-120` | 6 | 94.9, 100, 100 | 0* | 100, 100 |
| `qos/overload-200` | 6 | 86.1* | 98.4* | |
| `qos/read-heavy` | 6 | 86.5* | 100 | |
| `qos/large-requests` | 6 | 99.8 | 100 | |
| the other 11 of `qos/` | 6 | 100 | 100 | |

- `faults/saturation.toml` did not run.
- No run broke P1, P2 or P3, or evicted a server without a fault. Two starved runs of 88abd4d exceeded a limit, in 2 and 4 windows. No later build did.
- Every build had misses without an event: [QOS-28](QOS-28-unreported-misses-on-a-saturated-host.md).
- Both builds missed the stall goals of `stuck-device` (2.6 s) and `triple-role` (2.4 to 2.5 s), and in some runs that of `server-crash`.
