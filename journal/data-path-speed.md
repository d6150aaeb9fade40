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

## The read benchmarks ran for under a second

A profile of a 3 s read job held almost no samples. fio 3.33 ends a verifying read job after one pass, despite
`--time_based`. So the saturated read figures above cover 1 GiB, including the flow window's slow start and a capacity
probe on each server. b466e68 verifies in a separate pass and fails a job that ends early. Both systems moved: Ceph's
1 MiB reads rose from 3,969 to 6,012 MiB/s, and its CPU per 8 KiB read from 97 to 124 us. Ratios to Ceph before and
after that commit are not comparable. Repeating the pass with `--nrfiles` works for NBD, but with the rbd engine
fio created the files in the working directory.

## Large requests

48aa21b against b7f930c, alternately, with the corrected benchmark. `io-threads.md` has each change's own gain.

| Job | Before, IOPS | After | CPU us before | After |
| --- | --- | --- | --- | --- |
| 8 KiB read | 224,500 (223,000-241,800) | 235,500 (221,900-236,100) | 24.3 (23.0-24.9) | 19.4 (19.3-20.7) |
| 8 KiB write | 143,700 (137,800-145,300) | 134,800 (123,500-135,200) | 42.3 (42.1-45.5) | 38.6 (37.4-39.7) |
| 1 MiB read | 2,762 (2,648-2,896) | 2,936 (2,690-3,006) | 2,521 (2,472-2,681) | 2,390 (2,354-2,531) |
| 1 MiB write | 1,769 (1,701-1,890) | 1,831 (1,811-1,869) | 4,200 (3,732-4,262) | 3,303 (3,250-3,368) |
| TLS, 8 KiB read | 162,100 (153,700-168,600) | 158,500 (154,000-171,100) | 35.6 (34.1-37.3) | 33.1 (31.1-34.9) |
| TLS, 8 KiB write | 94,100 (90,200-102,600) | 100,400 (99,600-102,500) | 70.2 (64.3-73.9) | 69.8 (68.3-70.0) |
| TLS, 1 MiB read | 1,767 (1,662-1,819) | 2,427 (2,421-2,526) | 3,565 (3,472-3,597) | 3,983 (3,851-4,044) |
| TLS, 1 MiB write | 1,220 (1,198-1,248) | 1,318 (1,302-1,468) | 7,299 (7,129-7,458) | 7,326 (6,553-7,528) |

8 KiB writes lost throughput: 6% above, which matches the minimum duration's cost, and 16% on ext4. There, b977330
reached 83,600 IOPS (71,000-93,000) at 52.0 us against 48aa21b's 99,500 (99,000-104,200) at 48.1 us. The commits between
them also hold QoS work, and the cause on ext4 is not isolated.

Without I/O threads, the two agents' loops bound unencrypted 1 MiB requests: they use 1.99 cores at 3,113 MiB/s of
reads and at 1,791 MiB/s of writes. With threads, about 80% of an agent's profile is in the kernel: socket copies
(20-25%), wake-ups (20-23%) and the allocation of socket buffers. Checksums take 3-5%. More offloading raised the
CPU time per request about as much as it added cores. The cause of that is not established; the machine has no
hardware counters. One event loop for each group of disks would avoid the hand-overs, and was not built.

Single runs of 2 s on disks of 64 MiB, with tcmalloc, and offloading from 50% utilization and 120 us on every node:

| Variant | 1 MiB read, MiB/s; CPU us | 1 MiB write | 8 KiB read, CPU us | 8 KiB write |
| --- | --- | --- | --- | --- |
| none | 3,148; 2,948 | 1,740; 3,273 | 20.8 | 39.3 |
| glibc | 3,304; 3,138 | 1,658; 4,945 | 21.2 | 40.8 |
| glibc with huge pages, no trimming | 3,215; 2,860 | 1,819; 3,583 | 21.4 | 43.4 |
| batches of 1 MiB instead of 256 KiB | 3,267; 3,133 | 1,489; 5,999 | 17.4 | 36.9 |
| no minimum duration | 3,615; 2,899 | 1,524; 6,421 | 26.3 | 46.1 |
| I/O threads in `SCHED_BATCH` | 3,357; 2,615 | 1,714; 3,662 | 19.8 | 39.4 |
| 3 I/O threads | 3,270; 2,577 | 1,816; 3,441 | 19.6 | 39.5 |
| no I/O threads | 3,113; 1,595 | 1,791; 2,889 | 18.2 | 35.5 |
| CUBIC instead of the machine's BBR | 3,439; 2,425 | 1,817; 2,958 | 18.3 | 38.5 |

- The first three rows suggested that glibc's heap trimming slowed large writes. That guess was wrong. Retaining
  16 MiB (b7f930c) cost 3,303 us per MiB (3,250-3,368) against 3,181 (3,088-3,331) without, and 5f8f8e2 removed it.
- The congestion control stays the machine's choice, because it also affects the QoS results on real networks.
- libstdc++ 12 compiles `std::ranges::copy` of a span to a loop. Payloads now use `memmove`; that change was not
  timed by itself.
- intel-ipsec-mb encrypts 8 KiB in 0.8 us against OpenSSL's 3.1, on a busy machine. It needs x86-64 and a TLS record
  layer of our own, and was not adopted.
- With `-flto=thin`, b977330 took 20.2 us per 8 KiB read (19.9-20.4) against 20.5 (19.5-21.2), and 37.7 us per write
  (36.8-39.8) against 40.6 (39.3-42.3). 1 MiB reads reached 3,075 MiB/s (2,959-3,079) against 2,918 (2,768-2,921).
  The program builds in 49 s on 32 cores. It is not enabled: the tests have not been built or run with it.
