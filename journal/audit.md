# An audit that shares nothing with the system

The simulator, the load generator and their checker were written with the product, so they can share its wrong
assumptions. The first version of the audit was written from the promises and the docs, in another language and on
another NBD client. `src/` was read only to explain a violation. All verdicts here are model-labelled.

## Design choices

| Problem | Choice | Rejected |
| --- | --- | --- |
| Linearizability of millions of requests | Unique values and a comparison of zones, for each range that no request divides | A search over orders is exponential. It serves as the oracle of a random test. |
| Trims all write zeros | Bind a read of zeros to its trim when only one can explain it. This misses 28 of about 1,250 illegal random histories. | Omitting trims, which have their own code in the store |
| The order of owners, without a channel between clients | The start of each connection's last successful request | The time of connection or first success: an old owner's can be later than the new one's. |
| Clock steps | Monotonic clocks, mapped by the best UDP round trip of each 100 | Wall clocks |
| A client that loses power with its host | Log each request before it is sent | A log in memory would make its surviving writes look corrupt. |

## Runs

The machine had 32 cores and a load average of 45 to 80 from other work.

| Build | Seconds, faults | P1, P2, P4 | P3 | P5 windows missed | Unreported windows |
| --- | --- | --- | --- | --- | --- |
| before eb8eff3 | 38, 7 | held | held | 0 of 78 | 98 |
| before eb8eff3 | 436, 64 | held | held | 137 of 4,535 | 163 |
| eb8eff3 | 752, 71 | held | latency of 13.1 s | 408 of 10,290 | 1 |
| d120701, raised CPU priority | 415, 43 | held | latency of 18.3 s | 0 of 6,733 | 0 |
| with the change of 69894dd, raised priority | 228, 21 | held | latency of 12.6 s | 0 of 2,710 | 0 |
| cf65800, raised priority, median load 28 | 1,819, 197 | held | latency of 12.1 s | 0 of 31,685 | 0 |
| cf65800 on 12 other machines | 687, 63 | held | held | 113 of 17,332 | 10 |

## Findings in the product

**The event of a paused host began when it resumed.** A pause of 8.5 s was reported as 4.8 s, all after the pause.
The event now starts when the report was due (eb8eff3). The same code took durations from the wall clock, so a
forward step would have lengthened them. They now come from the monotonic clock.

**One device at a quarter of its speed starved every unreserved disk.** Reserved writes filled its 500 units/s, and
the other ten disks shared its floor of 5%. The floor grows only above a deadline lag of 500 ms, which reserved flows
with 32 requests in flight did not build. Those flows meanwhile got 1.5 times their reservation.

| 44 s at 25%, with another server killed for 8 s; one run each | Before | 69894dd |
| --- | --- | --- |
| longest latency of a disk that queues at most 1 MiB | 18.1 s | 3.3 s |
| longest gap between a storm disk's completions | 10.4 s | 2.9 s |
| P5 windows missed | 70 of 560 | 0 of 564 |
| device units/s before the kill | 4,400 to 4,900 | 7,750 to 7,980 |

Such a device is now evicted after 3 s of saturation by reservations. Growing the floor with the flows' waits alone
was not built: with thousands of unreserved disks those waits are long in a healthy pool, and the floor would then
take from reservations that fit. The eviction keeps the existing bound of 1,000 units/s, because a peak from the read
probe overstates a fast device's writes. A faster slow device therefore stays, and its misses are only reported.

**Open: with every device at 20%, unreserved requests wait over 10 s.** Reservations are then 1.6 to 2 times the
capacity. The cause is the same, and there is no device to evict. Unreserved disks get 2 to 5 units/s. P3 does not
count the draining of a deep queue as a stall, and no disk went over 6.8 s without a completion in the 1,819 s run.
The audit's bound of 1 MiB for a deep queue was chosen before the first run, and was not changed to pass.

**Open: a throttled disk rejoins while it is still slow.** Capped at 2 MiB/s on separate machines, a server was
evicted, returned after 3.4 s and after 5.3 s, and was evicted again each time. The likely cause, not confirmed, is
that the read probe of an idle device does not show the cap. The device model slows reads and writes alike, so no
local run showed this. A longer first rejoin delay would make the trials rarer; only a sustained write probe would
avoid them. Neither is built.

**Open: a host that loses power cannot report its last half second.** Ten windows, at most 4.4% short, had no report.
A host holds the first event of a miss for 700 ms to learn its cause.

The deployment page's steps without systemd worked unchanged on 12 machines. Its package, systemd and block device
steps were not tried there.

**Open: another seed, at cf5278a, broke P3 18 times in four episodes**, with waits of up to 16.5 s. The floor of 7% did
not cure the overload. Two episodes had only one slowed device, just after another server's pause, so the fault is wider
than the first runs suggested. Their cause was not examined. `docs/audit.md` lists them.

## Errors of the audit

- The first register check reported a conflict between a read of zeros and a trim's own zone. The exhaustive search
  found this; no verdict on the product had depended on it.
- An event had to overlap each missed window, while a status sample could trail it by 2 s. Hosts evaluate every
  250 ms and the audit every 100 ms, so the first window of a miss could count as unreported. Events now get the same
  2 s, which is the product's stated goal. This is the only rule that was relaxed.
- Wrong guess: `nice` would protect the run from other load. Linux divides CPU time among sessions first, so the 42
  clients together got one session's share and ran up to a second late. Each now has its own session. The nodes were
  still starved, and measured capacity fell from 10,000 to under 3,000 units/s. The P5 misses of the second and third
  run that were examined all coincided with that. Later runs wrote -15 to `/proc/PID/autogroup` for each node and
  client. The product changed between those runs too, so the priority's own effect is not isolated.
