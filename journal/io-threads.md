# I/O threads around one logic thread

## Problem

A server must answer 75,000 requests/s from 400 hosts, so nearly every reply is a send of its own. On the test
machine a send that wakes its receiver costs about 20 us. `flowdisk-network-benchmark` (400 TLS connections,
8 KiB replies, 3 us of logic, 8 cores) reached 35,000/s on one thread. The roles must stay single-threaded,
because the simulator runs them.

## Designs

- **Threads that own connections.** Not built. Every request would cross threads twice per node, at about 35 us
  each between sleeping threads, on an idle pool too.
- **Transfers as jobs** (614b92b, kept). The loop learns readiness. A receive or send, with its TLS work, is a job
  that runs inline or on a pool. Each connection remembers how long its last job took, so the decision adapts to
  the machine's system call cost. No connection has to migrate.

## When to offload

The first rule used only the expected duration of one iteration's receives or sends. Single runs:

| Threshold | Saturated, requests/s | At 75,000/s: p50, p99 us | Cores |
| --- | --- | --- | --- |
| no threads | 34,700 | not reached | 1.0 |
| 20 us | 126,500 | 393, 960 | 4.0 |
| 60 us | 131,800 | 380, 1,216 | 3.5 |
| 200 us | 107,600 | 496, 1,774 | 2.4 |
| 500 us | 45,800 | not reached | 1.1 |

60 us then failed on the whole cluster with few, deep connections: 193,000 unencrypted reads/s at 36.2 us of CPU
each, against 220,000 at 19.2 us without threads. One 256 KiB transfer passes the threshold on a loop that is half
idle. Three changes followed.

**Require a busy loop** (f8098f8: 80% and 100 us). In the socket benchmark, three alternating runs: saturated
126,600-133,100 before and 114,300-139,200 after. At 75,000/s, 3.8-3.9 cores became 2.9-3.8, and p99 rose from
1.1-1.3 ms to 1.7-2.0 ms.

**Never offload an unencrypted receive** (6379b60). The loop has to fetch those bytes anyway. Single runs, as IOPS
and CPU us per request:

| Offloaded | Read | Write | TLS read | TLS write | TLS 1 MiB read |
| --- | --- | --- | --- | --- | --- |
| nothing | 210,400; 19.9 | 141,400; 36.0 | 130,600; 33.9 | 80,100; 60.7 | 1,670 |
| sends | 222,200; 26.6 | 152,000; 44.1 | 167,200; 43.6 | 102,100; 78.5 | 1,838 |
| both | 162,800; 35.0 | 135,300; 50.8 | 157,300; 51.4 | 100,100; 85.8 | 2,165 |

TLS receives are still offloaded, for large requests and for servers with one request per receive.

**97% on hosts**, whose cores belong to the VMs. Servers keep 80%: from a half-busy loop, the estimate needs over
5 ms of saturation to reach 97%, which a reserved disk would see. Three runs, with one value on all nodes:

| Utilization | TLS read IOPS | CPU us | TLS write IOPS | CPU us |
| --- | --- | --- | --- | --- |
| no threads | 131,600 (129,600-145,000) | 31.5 | 86,800 (81,400-95,000) | 56.6 |
| 97% | 146,800 (142,300-151,500) | 36.9 | 96,500 (93,800-97,800) | 66.4 |
| 80% | 149,300 (146,000-174,800) | 52.9 | 108,800 (103,000-111,700) | 79.7 |

## Decoding on I/O threads, and a minimum duration

After an offloaded TLS receive, the loop still copied and checksummed every byte from another core's cache. Since
f5e3387 the I/O thread does both, and transfers up to four batches for one wake-up. Since b7f930c a host offloads only
transfers of 120 us or more, because wake-ups were a fifth of its profile. Each row removes one change from b7f930c.
Three alternating runs:

| Removed | Job | With, IOPS | Without | CPU us with | Without |
| --- | --- | --- | --- | --- | --- |
| decoding | TLS, 1 MiB read | 2,427 (2,421-2,526) | 2,018 (1,988-2,136) | 3,983 | 4,514 |
| | TLS, 1 MiB write | 1,318 (1,302-1,468) | 1,217 (1,091-1,433) | 7,326 | 7,899 |
| | TLS, 8 KiB read | 158,500 (154,000-171,100) | 157,600 (157,200-160,100) | 33.1 | 32.3 |
| | TLS, 8 KiB write | 100,400 (99,600-102,500) | 95,800 (94,500-96,600) | 69.8 | 71.2 |
| minimum | 8 KiB read | 235,500 (221,900-236,100) | 233,000 (230,400-245,100) | 19.4 | 22.9 |
| | 8 KiB write | 134,800 (123,500-135,200) | 149,400 (133,900-151,100) | 38.6 | 41.4 |
| | 1 MiB read | 2,936 (2,690-3,006) | 3,161 (2,981-3,190) | 2,390 | 2,639 |
| | 1 MiB write | 1,831 (1,811-1,869) | 1,897 (1,864-2,045) | 3,303 | 3,928 |

The minimum is a trade-off: up to 10% of a saturated agent's rate for 13-26% of its CPU time per request. It stays
because a host's cores belong to its VMs.

f5e3387 also offloaded unencrypted receives, and filled large NBD payloads on I/O threads. In single runs, no
threshold raised 1 MiB writes above 1,819 MiB/s, against 1,791 without threads, and the best 1 MiB read rate was 16%
higher at 82% more CPU time (`data-path-speed.md`). b7f930c removed both.

## Wrong guess

The profile showed I/O threads and the loop contending for glibc's arena lock. Freeing sent buffers on the loop
(d0e12a5) changed nothing: 149,300 TLS reads/s (146,000-174,800) against 153,700 (152,600-160,000), and
108,800 writes/s (103,000-111,700) against 102,500 (100,900-111,400). 733d63c removed it.

## Open

The threads give 3.8x with many connections, but only 10-25% for 8 KiB requests on a few deep ones. A server
delivered 79,000-100,000 reads/s with 4 or 8 hosts. 200,000 probably needs the store's reads and checksums off the
logic thread too.
