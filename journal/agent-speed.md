# What limits an agent, and the comparison with Ceph

## Problem

In `./run benchmark`, 8 KiB reads were about equal to Ceph's against a goal of 3 times, and 1 MiB reads 0.4 of them. The two agents' loops were saturated.
The plan was to take every data byte off the agent's logic thread. **One change gained, 21% of the 8 KiB reads. The goals are missed, and no threading reaches them:** the limit is the CPU time per request.

Unless stated, figures come from an idle virtual machine with AMD EPYC (Zen 3) cores, with the cluster and fio on 16 of them, stores on tmpfs, TLS, and runs of 2 s. Runs of one build differ by about 5%.

## Profile

Shares of one agent's samples, one run each.

| Job | Threads | Kernel | Own code | Copies and allocator | OpenSSL | Clock |
| --- | --- | --- | --- | --- | --- | --- |
| 8 KiB read, on a busy Zen 5 machine | none | 34% | 26% | 11% | 22% | 4% |
| 1 MiB read, on that machine | none | 40% | 9% | 16% | 32% | 0% |
| 8 KiB read: the logic thread alone, 11.5 us | every TLS call and NBD send offloaded | 26% | 46% | 20% | | 6% |
| 1 MiB read: the logic thread alone, 431 us | the same | 19% | 25% | 53% | | 2% |

No function of ours has over 3%, and the largest wait for cache misses in the cluster map and in the table of calls. A write's data is checksummed once on the host, for both copies, and once on each server, whose store reuses that result.

## The bound of any threading

Eight agents with one disk and one thread each are what a loop per disk would give, without its shared state. One run each, in one series:

| Layout | 8 KiB read; CPU us with fio | 8 KiB write | 1 MiB read | 1 MiB write |
| --- | --- | --- | --- | --- |
| 2 agents with I/O threads, 4 servers | 157,600; 64 | 85,700; 119 | 2,007; 5,370 | 1,239; 8,300 |
| 8 agents without, 4 servers without | 188,800; 66 | 85,900; 118 | 2,268; 4,890 | 956; 8,140 |
| 8 agents without, 8 servers without | 206,900; 64 | 98,900; 133 | 2,491; 5,220 | 1,457; 8,680 |
| the goal, from Ceph's rates in another series | 378,000; 42 | 135,000; 119 | 5,900; 2,720 | 2,300; 6,970 |

A perfect split of the agent gives 20% more reads, and no more writes. A 1 MiB read costs a single-threaded agent 1,300 us at 1,500 reads/s, and 2,100 us at 2,300 reads/s.
So the rising cost that [earlier work](data-path-speed.md#large-requests) saw with more threads comes without threads too. Memory traffic is the likely cause; the machine has no hardware counters.
Over NBD, a read passes six buffers that have left the cache: the server's, the TCP socket's, the frame's, the retained output, the Unix socket's and fio's. vhost-user has four, and reads 25% more.

## Each step

Three alternating runs at fe305e0a's predecessors, before jemalloc. Each row adds one change. Rates are in thousands, except for 1 MiB.

| Build | 8 KiB read | CPU us | 8 KiB write | CPU us | 1 MiB read |
| --- | --- | --- | --- | --- | --- |
| before | 120 (120-130) | 44 | 67 (67-71) | 106 | 2,064 (1,876-2,138) |
| each TLS record goes to the frame decoder at once (e0645b51) | 121 (121-130) | 44 | 70 (67-73) | 99 | 1,846 (1,844-1,952) |
| **up to 3 I/O threads from 50% of the loop, instead of 7 from 97% and 120 us** (785b3ca0) | **146** (146-149) | 55 | 74 (70-75) | 115 | 2,026 (1,997-2,040) |
| fewer clock reads; calls in nodes (66fb2fda) | 147 (133-151) | 53 | 73 (69-76) | 114 | 2,011 (2,006-2,115) |
| `-flto=thin`, not enabled | 157 (149-159) | 50 | 76 (74-77) | 114 | 1,997 (1,964-2,179) |

- The threshold costs a busy agent a quarter more CPU time per request. At full size an agent's loop is about a quarter busy, so its bursts can reach the threshold. That was not measured there.
- The decoder step has no proven gain: two other pairs of runs gave 2 and 9% more 1 MiB reads, and this series 11% fewer. It stays, because it halves a thread's scratch memory in use.
- The fourth step lowers the clock reads from 23 to 15 per read, and from 27 to 20 per write. Allocations stay at 8 per read, and rise from 14 to 16 per write. It gains nothing measurable.
- Link-time optimization would have to link each test program too, or ship an untested program. The CI has no time for that.

## Tried without gain

Two runs each, against the threshold of 50% in the same series. The parameters are in d39a70d6, and an earlier form had the first three rows.

| Variant | 8 KiB reads | Remark |
| --- | --- | --- |
| a threshold of 80% | -5, -7% | |
| offload everything; an idle I/O thread spins for 50 us | -5, -5% | |
| the servers offload everything too | -7, -11% | |
| wake the thread that slept last | -4, -4% | |
| 200 us of transfers per thread and wake-up, instead of 50; 500 us | -4, -4%; -17, -12% | The agent's CPU time falls by 8 to 19%. |
| with 200 us, NBD receives on I/O threads | -7, -4% | The logic thread's time per write falls by 11 to 21%, and the write rate stays. |
| two threads instead of seven | +1, +6% | 5 to 14% less CPU time in the agent. Hence the limit of three. |
| one path instead of two | -8, 0% | |
| mimalloc | -1, -4% | So pooled list nodes were not built. |
| no `rep movsb` in glibc, one run | +4% | 1 MiB requests did not change. |

Not built:

- **Decoding a read's data into the retained memory.** It removes half of the logic thread's time for 1 MiB, but that thread is only 55% busy, and the copy is 4% of all CPU time. It needs a new format of the inflight log, and a table of destinations in each decoder.
- **That copy on an I/O thread.** A read must be in the log before an overlapping write starts, so every reply would cross threads twice more.

## TLS libraries

One TLS 1.3 record, written and read in memory with AES-128-GCM, in us (c4b9c8e1). Each is the median of 20,000, on Zen 3; the last column is the best of three on a busy Zen 5 machine.

| Library | 128 B | 8 KiB | 16 KiB | 16 KiB, Zen 5 |
| --- | --- | --- | --- | --- |
| OpenSSL 3.0 with our BIO | 2.6 | 5.9 | 10.3 | 10.5 |
| with read-ahead | 1.6 | 5.9 | 10.4 | 11.0 |
| with a memory BIO | 1.7 | 10.5 | 10.5 | 11.7 |
| with AES-256-GCM; ChaCha20 | 1.6; 2.2 | 6.3; 10.3 | 11.0; 18.0 | 8.3; 10.5 |
| GnuTLS 3.7 | 0.8 | 5.3 | 9.9 | 7.6 |
| BoringSSL, from Android 13 | 1.5 | 5.2 | 9.4 | 7.3 |
| wolfSSL 5.5, one run | | | | 237 |
| OpenSSL 3.5, which Debian 12 lacks | 1.2 | 5.5 | 10.0 | **2.8** |

The 2.6 and the 10.5 at 8 KiB are probably disturbed runs: with evicted caches they took only 2.5 and 7.1. So are the first three rows on Zen 5, where AES-256 cannot be faster than AES-128.
GnuTLS and BoringSSL save 0.5 to 1 us per record, which is under 2% of a request. That does not pay for a second implementation of the certificate checks, so **OpenSSL stays.**
OpenSSL 3.5 uses the AVX-512 instructions for AES, and needs no change of our code. Kernel TLS could not be measured: the kernel was built without it.

## The 12 ms that a write spent "in the host"

[At full size](where-the-time-goes.md), the mean write spent 12 ms in the host, and the mean read 2. `scenarios/dunvale.toml` with 4 servers of 7,500 units/s and 12 hosts shows the same, on an overloaded machine:
6.3 against 0.6 ms, and 11.6 against 0.6 with one server paused for 40% of the time. The first of those runs, by group, as mean ms:

| Group | Share of the writes | Write: host; server | Read: host; server | Share of the writes' host time |
| --- | --- | --- | --- | --- |
| payment and settlement | 98.5% | 0.02; 24 | 0.01; 17 | 0% |
| backups | 0.06% | 6,587; 35 | 2,228; 2,966 | 61% |
| limited test VMs | 0.14% | 1,441; 33 | 9; 1,043 | 31% |
| light writers | 1.1% | 45; 9 | 12; 47 | 8% |

**No reserved write waits in the host.** A surplus read waits in the server's queue. A surplus write waits in the same queue for its credit, and that round trip counted as time in the host.
It now counts as time in the server and the network (fe305e0a). The rest is the backups' wait for their windows.

## Light load

With 500 reads/s of a reserved disk with a limit, an agent sleeps 3.5 times per request, where two are needed, and 60% of its time is in the kernel.
Its timers fire about 450 times a second: the loop's delay meter 146 times, its lag meter 104, the check of unread replies 84, the route checks 76, and the audits 16.
Without a policy it is about 110. Only the audits' wake-ups grow with the number of servers, by up to 4 a second each; the route checks share a grid.
Two meters that measure the same lateness are the next thing to merge. Nothing was changed, because they feed the rate control.

## Wrong guesses

- **"The logic thread's copies bound 1 MiB requests."** With I/O threads it is half idle, and the rate is 2,000 to 2,500 reads/s with every setting.
- **"Larger batches per thread save wake-ups, and so raise the rate."** They save CPU time. But 256 requests move through the stages in a few batches, so each delay lowers the rate.

## The comparison at that time

The [record layer](tls-record-layer.md) and a [new roofline](large-requests.md) came later. `docs/performance.md` of 953cf9a1 has the comparison, at 6d768e29; its front-end and other tables are from fe305e0a's predecessor, and its earlier figures are at 3b422945.
The ratios to Ceph are 1.24 for 8 KiB reads, 3.0 for writes, and 0.43 and 0.64 for 1 MiB. Two costs against 004b6fa are not isolated:

- An 8 KiB write takes the servers 67 us against 40, and the agents 48 against 35. The new threshold explains 7 of the agents' 13. Store format 2 became the default meanwhile.
- At 8,000 paced reads/s per agent, an agent takes 82 us against 71, and the median latency is 502 us against 412. Its loop is then above the new threshold, which may be the cause. But depth-1 reads, whose batches should be too short to be offloaded, lost as much.
