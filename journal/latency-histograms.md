# Latency histograms and the diagnosis of a disk

## Problem
An operator who ran release 0.1.0 found no latency figure anywhere. A slow unreserved disk had the status `ok`, and nothing
said whether its time went to its limit, the network or a device. The figures must be cheap at 12,000 disks, where the
leader's goal is 10% of a core.

## Where to measure
Every reply already carries the request's time in the server, so the agent can split each request without a change of the
data path's wire format or of the servers. The alternative, a time stamp between the server's queue and its drive, would
separate those two. It needs a new field in the fixed `IoReply`, and was not built: the pool's utilization tells them apart.

A write has two replies and a large request many. Summing them would exceed the request's latency, so the parts come from
the reply that completed it, and the host gets the remainder. The three means then add up exactly. The cost is that a retry,
write credit and the wait for earlier fragments all count as the host's. A test expected under 0.5 ms in the host for an
unreserved disk behind 4 ms of network and got 0.75 ms; with a reservation it holds. A server's histograms count every
reply instead, because the last reply of a write is a biased sample of the slower copy.

Recording one reply and one request takes 54 to 61 ns of CPU time (30 disks, 16 servers, warm cache, three runs of 20
million), against about 30 us for the whole request.

## How to carry and keep them
| Option | Outcome |
| --- | --- |
| Cumulative histograms in each `FlowReport` | Not built. 768 counters for each flow every 750 ms, where the manager's time already follows the reports. |
| A message of its own | Not built. It would add wake-ups of the manager. |
| Sparse increases, in a demand report every 4 s and in the last one before idleness | Chosen. A report that is lost takes its requests out of the statistics. |
| Dense histograms for each disk in the manager | Not built: 3 KiB for each disk and period, over 700 MiB at 120,000 disks (computed). |
| The parsed entries of the last 10 s | Built first (commit 2339051). |
| The same entries, serialized | Chosen. They are parsed only for the disks that a request lists. |

`benchmarks/control_plane.py --hosts 100 --seconds 5`, 12,000 disks that each report 8 histograms of about 20 buckets, which
few real disks fill. Three alternating runs of three samples; the control is the same manager with hosts that send no latency.
The machine's load average was 74 to 107 on 32 cores, so only the memory is precise. With 400 hosts, the synthetic hosts' one
process could not finish its handshakes at that load.

| Storage | Leader's share of a core: control; with latency | Memory, MiB: control; with latency |
| --- | --- | --- |
| parsed | 4.6-5.4%; 5.6-7.4% | 62-64; 117 |
| serialized | 3.0-5.2%; 4.4-6.0% | 60-65; 76 |

Prometheus would get 1.6 million series from 8 histograms of 17 series for 12,000 disks. It gets all parts for the pool and the servers,
and for 1,000 reserved disks the total's histogram and the parts' sums.

## The diagnosis
It is a fixed order of rules in the manager, so that the command, the API and the dashboard agree. An unmet reservation keeps the
cause that its host found. The first version called every wait of 2 s a stall. A backup of 1 MiB requests waits that long at its
fair share of a busy pool, so there the bound is 10 s. The thresholds (2 ms, 3 times the median, 80%) are judgments: each rule
but `redirected`, `device`, `host`, `stalled` and `unmeasured` has a test that injects its cause.
