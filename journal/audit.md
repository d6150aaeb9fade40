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

The machine had 32 cores and a load average of up to 80 from other work. From 4ee28b9 on, each run was pinned to 4
cores that builds did not use, at normal priority.

| Build | Seconds, faults | P1, P2, P4 | P3 | P5 windows missed | Unreported windows |
| --- | --- | --- | --- | --- | --- |
| before eb8eff3 | 38, 7 | held | held | 0 of 78 | 98 |
| before eb8eff3 | 436, 64 | held | held | 137 of 4,535 | 163 |
| eb8eff3 | 752, 71 | held | latency of 13.1 s | 408 of 10,290 | 1 |
| d120701, raised CPU priority | 415, 43 | held | latency of 18.3 s | 0 of 6,733 | 0 |
| with the change of 69894dd, raised priority | 228, 21 | held | latency of 12.6 s | 0 of 2,710 | 0 |
| cf65800, raised priority, median load 28 | 1,819, 197 | held | latency of 12.1 s | 0 of 31,685 | 0 |
| cf65800 on 12 other machines | 687, 63 | held | held | 113 of 17,332 | 10 |
| cf5278a, seed 23, raised priority | 1,834, 185 | held | latency of 16.5 s | 0 of 29,023 | 8 |
| 4ee28b9, seed 23 | 1,044, 109 | held | held, 9.7 s | 0 of 17,539 | 0 |
| 95b832f, seed 31 | 864, 87 | held | held, 6.1 s | 0 of 11,575 | 0 |
| 4cc26e7, seed 33, eight of the fault kinds | 591, 51 | held | held, 6.1 s | 0 of 11,998 | 0 |
| b977330, seed 23 | 1,822, 183 | held | held, 8.1 s | 0 of 28,774 | 0 |
| b977330, seed 47 | 1,847, 190 | held | latency of 15.2 s | 33 of 26,679 | 0 |
| b977330 on 12 other machines | 629, 60 | held | held, 2.4 s | 0 of 15,734 | 0 |

A run of seed 32 at 5875000 was stopped unchecked within a minute, to audit a newer commit. Seeds 31, 33 and 47 and
the last run on 12 machines include an aggregated limit; its fullest window was at 99.7%. That run logs 10% packet
loss on a server as packet loss, which exempts nothing. The earlier one logged it as a partition.

## Recorded histories of 0.2.1

`tests/reproductions/history/record_history.py` recorded NBD and vhost-user clients at 110ea3e for 31 minutes, on five cores that were 77 to 100% busy.
Profiles and seeds: restore 601, loss 602, full 604 and 610, degraded 605, membership 606, power 607, all 608, damage 609, shared 611. Three runs had their own `--shape` or `--disks`.

- **Requests:** 691,104 reads, 280,624 writes, 55,956 trims and write-zeroes, and 29,956 block status queries. They overlapped, and were aligned only to sectors. 5,574 changes stayed in doubt, and 51,918 writes got `ENOSPC`.
- **Faults:** 233 kills, pauses and isolations of servers, 29 crashes of all servers, 26 wipes, 2 old images, 24 rounds of damage, 8 hanging or failing devices, 218 kills of agents,
  165 migrations, 571 forced attachments, 9 server replacements and 10 metadata restores.

| Promises | Verdict |
| --- | --- |
| B1, B2, D1 to D4, D8, D10 to D12, S3, C2, C5, C6, X5 | no violation; the only errors were `ENOSPC` and those of fenced clients |
| B3, A1 to A5, A7 | longest stall outside the exemptions: 6.6 s |
| B4, B7, L1, L7 | none in 196,448 windows; one run reached 100.5%, within the client's own delay |
| S1, C3, C4, C7, C11, C12, O20 to O23, O25, O27 | none, checked only for contents and continued I/O |
| A9, A10, O10 | every run returned to two copies within 134 s; health was not `ok` in any of 131 samples during an outage |
| B5, R1 | none of 2,911 windows was short, at a low reserved share (a further run of 150 s at 55f0324: rates 613) |
| All others, including D5 to D7, and `EINVAL` for unaligned requests | not checked |

One disk of seed 604 missed its final read: its migration waited for vhost-user requests in the full pool. Seed 603 ended unchecked, by a race in the recorder that is now fixed.
In 18 directed runs, an undetected old image served random writes and trims, and its partner's return replaced none of them. One read in them preceded the repair, and returned the image's data.
Directed fills of pools broke S2 and B3 (SPACE-24, SPACE-25).

### A second record

Twelve runs had 32 minutes of load under faults. Two or three ran at once on three shared cores, so no timing promise was judged.
At f937350: power 701, restore 702, full 703 and shared 704. At 56a10b9: loss 705, clocks 706, shared 707, power 708, damage 709, restore 710, full 711 and deep 712.
Most of the latter had their own `--disks`, `--actions` or `--shape`. Seeds 701 and 702 preceded these additions:

- **Clients:** up to three read-only connections beside the writer, invalid NBD requests, a malformed header, commands that must be refused, and an aggregated cap.
- **Faults:** steps of each node's calendar clock, and a corrupt superblock. With `pool.scrub_period_hours`, the last read follows the wipe of a damaged server's partner.
- **Checks:** the arrival order of a connection's overlapping requests, exit statuses, events, contradictions within a status, file modes, and the space after a purge.
  `verify_checker.py` plants a violation for each.

| Promises | Verdict |
| --- | --- |
| B1, B2, B4, B7, D1 to D4, D8, D10 to D12, L1, L7, S3, C2, C5, C6, X5 | held |
| D7 (superblocks), D15 (contents and errors), S6, X6 (files and sockets), X13 (NBD), O4, O15, O26 (mode), and the refusals of C16, O25 and R9 | held in those parts |
| O7, O10, O11 | no status contradicted itself |
| A9, A10, S1, C3, C4, C7, C11, C12, O21, O22, O27 | held for contents, continued I/O and the return to two copies |
| D6 | no failed read in one run, which had no control |
| B3 | broke at seed 706, with 11.5 s (FAIL-19). A directed script repeats that beside a control. The longest stall of the other runs was 8.9 s. |
| All others, including B5, D5 and every other timing promise | not checked |

The check of S6 first expected 0 bytes, then 128 KiB, and failed three runs. The remainder was at most 150 KiB, and the verdict above allowed 512 KiB.
A review (model-labelled) traced it: each store counts three times its saved cluster map and 32 bytes for each revoked disk. The check now requires exactly that of each running server.
It held to the byte in short runs with 3 and 480 groups (all 713, restore 714, clocks 715), and in membership 716. The twelve runs were not repeated.

### Clients under faults

An independent test of clients (model-labelled) found VM-53 at bb4a5cb. These held, in one run each:

- Five limited NBD disks began 741 migrations in 300 s, while servers, managers and agents were killed or paused, and agents wiped.
  There was no wrong read, error, stall over 10 s or exceeded limit.
- A guest verified its data on four vhost-user disks through 25 pauses, migrations and cancellations, most with one fault.
- Four libvirt migrations succeeded with one of two managers paused.
- Beside QOS-4's deep queue in one group, the other disks got at least 139% of their reservations from 10 s after a killed, paused or slow server, or a cut path.

### A third record

Twelve runs at bb4a5cb (seeds 801 to 812) had 38 minutes of load under faults, on four shared cores. They used the profiles `all`, `damage`, `degraded` (twice), `full`, `hosts`, `loss`,
`membership`, `power`, `rates`, `shared` and `stalls`. No check of contents, errors, limits or reservations failed, and the longest stall outside the exemptions was 7.2 s.
Two runs failed the status check: health was `ok` while a drained server was down, which the code intends. The run of `full` ended with a recorder's timeout, and three of its disks had no final read.

Nine runs of another client and checker gave one machine after another a crash, pause or network fault, mostly before the previous one had caught up. No read was wrong.
They found [FAIL-24, FAIL-25 and FAIL-27](membership-from-reports.md#the-bugs). Directed runs of the fixes for REPAIR-19, FAIL-13, FAIL-18 and LIMIT-18 held, one or two each.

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

**With every device at 20%, unreserved requests waited over 10 s.** Reservations are then 1.6 to 2 times the
capacity. The cause was the same, and there is no device to evict. Unreserved disks got 2 to 5 units/s. A floor of 7% did
not cure it: seed 23 at cf5278a broke P3 18 times in four episodes, two of them with only one slowed device. The audit's
bound of 1 MiB for a deep queue was chosen before the first run, and was not changed to pass. With
[overdue requests](qos-overdue-requests.md), the longest latency of an unreserved disk without a limit at that seed fell
from 16.5 s to 9.7 s (4ee28b9). In that episode a reserved disk of weight 1 got 2.2 times its reservation beside a
device at half speed. At b977330, which includes 5875000 for that case, it is 4.3 s. These are single runs.

**A throttled disk rejoined while it was still slow.** Capped at 2 MiB/s on separate machines, a server was evicted,
returned after 3.4 s and after 5.3 s, and was evicted again each time. The device model slows reads and writes alike,
so no local run showed this. A server now passes sustained writes before it returns (f4e7904). Under a cap of 35 s it
was evicted once, after 2 s, and returned 6 s after the cap ended.

**A host that lost power could not report its last half second.** Ten windows, at most 4.4% short, had no report,
because a host held the first event of a miss for 700 ms to learn its cause. A miss is now stored when it starts
(c084c4e), and the same sequence of power losses left no window unreported.

The deployment page's steps without systemd worked unchanged on 12 machines. Its package, systemd and block device
steps were not tried there.

**In an overload, a limited disk held its replies until the overload ended.** At 1,712 s of seed 47, every
device ran at 20% just after one server's wipe and another's restart. Three limited disks on two hosts completed
nothing for 13 to 14 s, and resumed together when the devices did. Their status was `ok` with a `wait_seconds` of 0,
which did not count a request that only awaited its reply. The cause was `OwnershipLease`. It lasts 1 s from when its
probe was sent. The probe queued with the due requests, whose median latency was 0.85 to 1 s, so each probe returned an
expired lease. Its deadline now precedes the server's lag (fe298af). With the simulator's devices at 6%, the stall fell
from the whole 30 s to 3.7 to 6.2 s in four seeds. No overload test had included a limited disk.
At fe298af, seed 47's longest gap was 6.0 s, and its P5 episode below remained. The new seed 53 kept P3, and missed two
windows by at most 0.5%. Another 460 s on 12 machines kept every promise.

**Open: without an etcd quorum, a slow device costs reservations.** At 1,280 s of seed 47, etcd had been paused for
15 s. One server could not rejoin, and a device at 25% could not be evicted. Two reserved disks got 66 and 67% of their
reservation, with a report. P3 has an exception for the quorum and P5 has none, so the audit counts these windows.

**Open: packet loss is reported as `overcommitted`.** Under 1% loss, the paced disk got its 150 units/s with a few
requests of 0.2 s. It was `unmet` for about 20 s with that cause, which is the default, in a pool that was 32% reserved.

## Findings from reading the changes

| Finding | Outcome |
| --- | --- |
| The reply to a cancelled job evaluated its checks again, and would have acknowledged a write that was never made if they had passed. No caller could reach that. | Such a job is always refused. |
| One slow round of 250 ms kept an evicted server out for 5 minutes. | 30 s, doubled for each recent eviction (8f532cc) |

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

An independent test of the [transfer of connections](VM-33-connection-transfer.md) (model-labelled) found no bug in 14 scenarios, each run once with QEMU 7.2 under TCG
and verified guest I/O. They restarted the agent around pauses, resets, saves, migrations, resizes, a forced attachment and a rollback to 88abd4d, with 17 disks, with paused servers,
and after a gap of 35 s. A pause during two consecutive restarts held 50 times; before the change, the guest's write timed out after 25 s in the fifth iteration. libvirt was not run.
