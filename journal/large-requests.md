# What limits 1 MiB requests

## Problem

1 MiB reads reached 0.43 of Ceph's rate, and writes 0.64. No thread looked saturated, and 4 of the 16 cores looked idle, which suggested a window or a grant.
**The limit is the CPU time of all cores.** One change gained, the [record layer](tls-record-layer.md), with 16 to 18%. The goal of 1 is missed.

Figures are from an idle virtual machine with Zen 3 cores, with the cluster of `./run benchmark`, after that change. Timed runs do not verify.

## The idle cores were the first 300 ms

In the middle of a run, 15.1 of the 16 cores are busy with reads, and 14.7 with writes. The averages were lower because the surplus [starts gradually](../docs/qos.md#model).
On a busy machine, the first four intervals of 100 ms had 460, 840, 1,240 and 2,170 reads/s, and the later ones about 2,400. That takes about 10% from a run of 2 s.
The onset protects reservations, and stays. The comparison now uses runs of 4 s.

## Roofline

The earlier bound, 128 times the steps of 8 KiB, was 7,900 reads/s. It had every buffer in the cache, and the cores to itself.
`flowdisk-roofline --benchmark_filter=stream` now moves the bytes of 8 disks through real sockets on the same 16 cores, with one thread for each process and no logic. Three runs:

| Path | Reads/s | CPU us | Writes/s | CPU us |
| --- | --- | --- | --- | --- |
| TLS and a Unix socket, as with NBD | 6,320 (6,260-6,390) | 2,360 | 3,110 (3,010-3,340) | 4,460 |
| TLS and a copy, as with vhost-user-blk | 8,360 (7,800-8,450) | 1,680 | 3,400 (3,270-3,690) | 3,970 |
| the same without TLS, as in Ceph | 11,830 (11,110-11,960) | 1,000 | 5,310 (4,910-5,650) | 2,420 |

The first row is only 4 to 19% above Ceph's 5,300 to 6,100 reads/s. To equal Ceph over NBD with TLS, all logic and all threading together could take at most 500 us per MiB, or 30 us per fragment.
They take about 1,800. The logic handles 16 fragments, on the host and on a server. The bytes also change cores three more times than in the roofline: from a server's storage thread to its socket thread, and to the agent's logic thread and back.

## Tried without gain

Each row changes one parameter of a running cluster (70c41663), in three runs of 1.5 s. The rate drifted by 15% within a series, and fio's CPU time per request with it, so only the last row is a clear gain.

| Variant | Reads/s | Remark |
| --- | --- | --- |
| none | 2,847 (2,815-2,937) | It ran first. |
| offload also when the loop competes for its core | 2,552 (2,456-2,932) | |
| a buffer pool of 64 MiB instead of 8 | 2,554 (2,492-2,768) | An agent has 5 to 10 page faults per request. |
| a Unix socket buffer of 128 KiB instead of 1 MiB | 2,606 (2,421-2,622) | |
| at most 2 MiB in flight per disk | 2,625 (2,609-2,702) | So the windows are not too small. |
| 6 I/O threads in an agent instead of 3 | 2,696 (2,649-2,740) | |
| one batch of 256 KiB per wake-up instead of four | 2,542 (2,308-2,678) | |
| servers never offload their sockets | 2,794 (2,538-2,841) | |
| servers offload from 30% of the loop | 2,687 (2,439-2,849) | |
| a bound, with wrong data: no copy into the inflight log | **3,200** (3,183-3,202) | |

## CUBIC instead of BBR

The test kernel's default is BBR, whose pacing timers were an eighth of an agent's profile for large writes. 52be20b9 replaces BBR with CUBIC, which is Debian's default. Three alternating runs of 2 s:

| | BBR | CUBIC |
| --- | --- | --- |
| 1 MiB reads/s | 2,803 (2,682-2,892) | 2,769 (2,602-2,854) |
| 1 MiB writes/s | 1,405 (1,388-1,436) | 1,405 (1,381-1,482) |
| CPU us of the agents' I/O threads per write | 2,018 (1,985-2,024) | 1,632 (1,584-1,665) |
| 8 KiB reads/s | 170,300 (168,700-187,400) | 172,000 (162,600-175,300) |
| `scenarios/network/onset.toml`: windows met; worst reserved p99, ms | 100%; 73 (67-75) | 100%; 83 (81-83) |

It saves CPU time, but no rate rose, and reserved disks wait longer behind a full link. **The machine's choice stays.**

## Not built

- **Decoding replies into the inflight log.** The bound above is 12%. The real gain is less, because the socket would still read those bytes from another core's cache. It needs a new format of the log.
- **`sendfile` from the inflight log to the NBD socket.** The copy and the zeroing of the socket's pages are 16% of an agent's time for reads. But the socket would refer to the log's pages until the client reads them,
  so a block that is reused too early, also by the next agent, would give the client wrong data.
- **One thread per connection from the device to the socket, and from the socket to the client.** That is the roofline's layout, and the only one that can come near Ceph here. It needs the order of overlapping requests to be decided before their data arrives.

## The final comparison

[docs/performance.md](../docs/performance.md) has it, at 9fa143d9: 0.47 of Ceph for 1 MiB reads, and 0.73 for writes. Ceph's reads were 15% faster than in the earlier series.
Against 0.2.1, the reads gain only 7%, less than the record layer gave by itself. The servers' storage threads, which start later since c414d292, and the longer runs are two differences; neither was isolated.
The paced reads' median, 412 us against 424, also shows less than that change's 16%. The benchmarks of the other paths and of the control plane were not repeated.

## Stores on ext4

`./run benchmark` without `--dir`, on a noisy machine, before the record layer. It was not repeated.

| Job | flowdisk | CPU us | Ceph | CPU us |
| --- | --- | --- | --- | --- |
| 8 KiB reads/s | 92,400 (88,700-93,300) | 86 | 107,700 (99,600-110,600) | 120 |
| 8 KiB writes/s | 46,000 (33,600-58,400) | 157 | 14,000 (11,500-17,900) | 713 |
| write at depth 1, p50 in us | 1,221 (1,221-1,253) | 1,900 | 3,654 (3,129-4,047) | 3,690 |
