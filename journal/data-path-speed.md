# Speed of the data path

All runs use `benchmarks/compare.py` as in `docs/performance.md`, for 2 or 3 s each, on an otherwise idle virtual
machine, unencrypted and on tmpfs unless stated. One build varied from 19 to 26 us of CPU per read between
benchmarks, so only figures in one comparison are comparable. Ranges cover three alternating runs.

## Baseline against final

c9c2537 against 7f1dd54, alternately, with default settings (TLS). The commits between them also hold
correctness and QoS work. The hypervisor delayed the machine's CPUs in the second round of each commit, which
includes the final commit's worst run.

| Job | Baseline | Final | CPU us, baseline | Final |
| --- | --- | --- | --- | --- |
| read, IOPS | 138,800 (136,100-138,800) | 147,400 (128,300-163,200) | 45.2 (45.2-47.4) | 39.3 (36.8-44.0) |
| write, IOPS | 84,400 (77,200-85,900) | 87,000 (77,100-94,200) | 67.7 (67.5-74.8) | 77.9 (71.8-84.0) |
| 1 MiB read, MiB/s | 1,513 (1,315-1,566) | 1,628 (1,438-1,644) | 3,184 | 3,496 |
| 1 MiB write, MiB/s | 897 (856-929) | 1,148 (1,009-1,254) | 6,280 | 8,218 |
| depth-1 read, p50 us | 259 (241-268) | 249 (232-276) | 265 | 311 |
| depth-1 write, p50 us | 354 (346-379) | 322 (297-387) | 685 | 401 |

The gain is small. Only the CPU per read, the CPU per depth-1 write and the 1 MiB write rate improved beyond the
ranges, and saturating writes cost more CPU, which is the price of the I/O threads. The baseline already batched
its sends and commits. The large gain, for a server with 400 hosts, is not part of this benchmark (`io-threads.md`).

## The bottlenecks, in order

**1. Kernel threads for tmpfs.** Context switches and wake-ups were 43% of a server's profile: io_uring passes
each tmpfs operation to a worker. Synchronous access (6968842) lowered the CPU per read from 35.5 us (28.6-36.5) to
25.3 (24.2-25.8), and per write from 47.1 (43.1-48.5) to 40.1 (38.2-41.6). It does nothing for a real device.

Its first version was wrong. It copied a whole batch before completing the first job. The in-flight window took
that time for the device's unloaded latency, and grew with each sample: a capacity probe reached 1.4 GiB and
stalled I/O for 3 s. The idle-memory measurement exposed it. 2f6632f completes each copy at once, in batches of 512 KiB.

**2. The congestion limiter**, added after the baseline. No thread was saturated, and a CPU-bound host looked
like a congested network to every server. Single runs:

| Delay targets | Read IOPS | 1 MiB read, MiB/s |
| --- | --- | --- |
| 1 ms on servers, 3 ms on hosts | 54,200 | 183 |
| none on servers | 113,100 | 2,695 |
| none | 214,900 | 1,954 |

The probe fault above was still present in these runs. ab3a9b6 applies the short targets only while a reservation
is at risk (`qos-congestion.md`). The cost of QoS was then measured against a build in which grants, credits and both
limiters admit everything and the device window is 1,024 jobs. The scheduler still ordered the jobs.

| | Read IOPS | Write IOPS |
| --- | --- | --- |
| that build | 205,400 (192,500-212,800) | 135,100 (132,900-138,200) |
| no policy | 198,000 (194,200-210,100) | 137,500 (130,500-141,700) |
| reservation 2,000, limit 1,000,000 | 197,100 (194,800-199,200) | 138,000 (129,500-138,500) |

**3. I/O threads that started too early** doubled the CPU per read: see `io-threads.md`.

**4. Cache misses.** The profile is now flat. Over half of a server's read time is in the kernel, and request data
evicts the index and the map. Prefetching an index leaf (e505112) lowered the index's share of a server's read
profile from 7.6-9.2% to 5.1-8.3%, and of its write profile from 16.3-18.2% to 15.4-17.9% (on a busy machine).
That is too small to see in IOPS.

## Allocator

| Preloaded, no I/O threads | CPU us per read | Per write |
| --- | --- | --- |
| glibc | 25.3 (24.2-25.8) | 40.1 (38.2-41.6) |
| mimalloc | 24.3 (21.5-26.1) | 40.1 (37.7-42.8) |
| jemalloc | 25.5 (24.5-26.2) | 38.2 (37.9-42.8) |
| jemalloc with huge pages | 22.9 (22.5-23.4), at 10% fewer IOPS | 39.8 (37.1-42.8) |
| tcmalloc | 23.7 (20.2-25.9) | 38.9 (38.6-41.5) |

With I/O threads, mimalloc did better on reads: 222,900 IOPS (216,300-233,200) against 183,300 (168,500-229,500).
glibc stays. The ranges overlap, and the index sizes its leaves exactly to stay under 4 GiB per TiB, to which size
classes would add an estimated 9%.

## Polling against sleeping

The loop polls for up to `poll_us`, and only if its previous wait was shorter than that.

| `poll_us` | Depth-1 read p50 | CPU us | Depth-1 write p50 | 16,000 paced reads/s, one run: p50, p99, CPU us |
| --- | --- | --- | --- | --- |
| 0 | 177 (163-187) | 177 | 317 (301-317) | 317, 897, 113 |
| 50 | 216 (216-218) | 272 | 305 (301-322) | 285, 1,843, 147 |
| 1000 | 117 (115-127) | 582 | 136 (136-140) | 118, 383, 371 |

The guess that 50 us would pay for itself was wrong: each server's next request is further away than that.
1000 us meets both p50 targets, at three times the CPU. Sleeping is the default.

## Read lease against a check per read

| | Read IOPS | CPU us | Depth-1 p50 |
| --- | --- | --- | --- |
| lease | 185,100 (177,800-198,000) | 23.3 (22.3-26.4) | 210 (196-214) |
| check (`read_lease_ms = 0`) | 187,000 (176,600-190,800) | 28.8 (28.1-29.1) | 305 (301-309) |

One confirmation covers all waiting reads, so the check costs no throughput, but it adds a round trip. The lease is
the default, and the check remains for sites that do not trust their clocks.

## Tried without gain, or not built

- A sleep of 150 us before each wait, to enlarge the batches: 19.8 against 19.2 us per read.
  Saturated hosts already batch.
- A device window of 4,096 units without grants: 219,900 reads/s against 234,900.
- Receiving into shared buffers without a copy was not built. The copy is 3-6% of a host's profile, and one
  retained slice would pin 256 KiB that no queue bound counts.
- OpenSSL 3.0 takes 16% of the profile with TLS. A faster cipher library would need a record layer of our own.
- On ext4, 1 MiB writes reach two thirds of Ceph's rate. The likely cause is that a server has one commit in
  flight. Overlapping commits would change recovery, and was not tried.
