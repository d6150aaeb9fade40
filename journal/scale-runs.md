# Runs on separate machines

Every run, in order. Each was made once, on virtual machines with tunnelled networking. The last section
has the results in full. The simulator and 30 local hosts had shown none of these faults.

## 4 servers, 50 hosts

| Run | Result |
| --- | --- |
| Dunvale mix, devices of 75,000 | 36,600 of 300,000 units/s, 8.6% of windows, stalls of 84 s, a healthy server evicted as slow |
| `power-loss.toml`, devices of 10,000: power loss of one server, three partitions, power loss of all servers and etcd | 0 of 12.1 million sectors lost, no error; evictions in 0.5 to 2 s, but stalls of 4 to 17 s |

The first guess was the disk. fio gave 53,000 to 77,000 random reads/s, and iperf3 48,000 units/s into a
server and 94,000 out, so neither explained 9,000. The cause was the product's own feedback: delay-based limiters
took jitter for congestion, the capacity estimate followed the throttled rate, and the reservations were scaled to
that. The QoS entries describe the fixes. Afterwards devices of 20,000 gave 9,541 of 9,542 windows at 96.7%.

## 16 servers, 400 hosts

### The cold start never ended

One server spent a whole core in libcrypto, and had accepted 19,190 connections after a minute. 800 handshakes
arrived at once on one thread, served step by step in arrival order. On the slowest machine the queue outlasted the
hosts' 3 s timeout, so each handshake was abandoned halfway and retried, directly and through three coordinators.

Then that server evicted the 15 others. Its outgoing handshakes waited in the same queue, so it heard nobody. The
rule "evict alone after 2 s more" assumed that an isolated server is evicted first. This one still answered
heartbeats on its established connections, so nobody suspected it.

Fixes, made together, so their separate gains are unknown: started and outgoing handshakes go before new ones; a
connection whose peer has closed costs no cryptography; up to four threads run handshakes; and a server that hears a
minority while a suspect still sends it heartbeats evicts itself. The next cold start took 2 s.

### The rehearsal had overestimated the network

Devices of 20,000 had been the bottleneck with 50 hosts, where a server carried up to 60,000 units/s. With 400
hosts the pool delivered 206,000 of 320,000, and 4.3% of the windows. The server's main thread was at 100%, which
suggested the product. But the profile was flat, and the tunnel's threads were at 75 to 100%. iperf3 had measured
bulk transfer, while the tunnels' cost is per packet, and with more hosts each packet carries one request. A
plain TCP probe with the real message pattern gave 247,000. The lesson: rehearse with the real number of
connections per server, and not only the real rate.

The run did find a real fault. In this unplanned overload, 7,578 unreserved disks stalled for over 10 s, up to 141 s:
a 5% floor is 300 to 700 units/s per server, for thousands of waiting flows. The floor now grows with the waits.

### The congestion limiter locked itself in

| Devices of 8,000 | Windows | Utilization | Longest stall | Rebuild |
| --- | --- | --- | --- | --- |
| before | 68.2% | 86.4% | 145 s | no group finished in 73 s |
| with the device model's catch-up fixed (status only) | 38 of 40 flows unmet | 88% | | |
| and the limiter engaging only after a 10 ms queue has lasted 300 ms | 97.6% | 93.7% | 99 s | 60 to 64 s |

Two servers with heavy CPU steal ran at 3,800 and 4,700 units/s, although one of them had carried 13,000 earlier.
Their delay did not depend on their load, so throttling never brought it to the 1 ms target. The limiter shut off
the surplus and reported the result as capacity, and read steering moved the load to the other servers until they
were full.

With the confirmation, one of the two recovered. The other machine was really that slow: 52% steal, and 32 ms for a
TCP connection to a closed port. It was the planned victim of the power loss, which was moved ahead of the other
faults in the last run. The two rows are therefore not the same timeline, and part of the gain is that machine's
earlier removal. Ten seconds after it lost power, status showed no unmet flow.

A server with a slow network and a healthy device delayed the writes of every disk. See [network bottlenecks](qos-network.md).

P3 stayed broken. Scaling the devices down by 9.4 without scaling the 500 greedy disks left each 16 units/s.
Per-server fair queuing adds to that: a request needs a turn on each of its servers, and a round on the busiest
one takes tens of seconds. Dividing by 9.4 gives 10.6 s, so the full-speed profile is not clearly safe either.
[Overdue requests](qos-overdue-requests.md) were built for this afterwards.

The busiest of 6 coordinators carried 1.10 times the mean in one run, and 1.29 in another, where the redirected load
was mostly 11 disks.

## 40 servers, 943 hosts

Here the greedy disks were scaled with the capacity (66 and 17), which is an easier workload than the one above.
The pool was ready in 7 s with no false eviction. 99.4% of the windows were met at 95.4% utilization, and 14 disks
waited 10 to 16 s.

The plan was to measure saturated throughput on 40 servers, and to repeat the 16-server profile at 89% on the fastest
machines. Adding the machines took twice the expected time, and one attempt was lost to a start time that had already
passed, so the machine budget ended first.

## Afterwards: the simulator and 20 machines

The simulator had not shown the stalls because no test had many greedy disks of mixed sizes in a small surplus.
With them, it reproduced the stalls in 40 s of one core. The whole profile runs there in 85 minutes
(`flowdisk-sim-dunvale`), against about 9 core-hours for each minute on machines. That run should have come first.

Five runs then used 20 machines, at 874f626:

| Run | Result |
| --- | --- |
| 89% reserved; managers, paths and a coordinator fail | All windows met. The verdict on P3 was void: the pool was shut down while the clients were still draining their queues. |
| `throughput.toml` | 118,000 units/s, while status showed 302,000 to 372,000 |
| a server loses power and returns | Every promise held. No group finished its rebuild in the first 28 s. |
| 87% of the 118,000 reserved | 98.1% of the windows. Servers and hosts were both about 78% busy. The likely cause, not confirmed, is that neither saw a standing queue of 10 ms by itself. |
| the first again | Every promise held. |

## Results before the floor

The Dunvale profile keeps every promise in the simulator at full size, and scaled down on 20 machines.
**It has not kept P3 and P5 on hundreds of machines, and its 1.2 million units/s have not been shown on
real ones.** The runs on 425 and 992 machines predate the fixes for what they found, and have not been repeated.
No run lost or misread a sector, returned an error or exceeded a limit. Each figure is from one run, and
with the rate control of release 0.1.0 unless its commit is e2a4ad3. None has the [floor](../docs/qos.md#the-floor-and-guaranteed-rates)
or today's [eviction of slow servers](../docs/protocol.md#slow-servers), and their utilization leaves out the cost of stripe splits.

### In the simulator

`flowdisk-sim-dunvale` runs 16 servers, 400 hosts and 12,000 disks, with 89% reserved and 400 greedy backups. The
leader is killed as the storm starts, then all managers. 40 hosts are redirected, the busiest coordinator is killed,
and the paths return. One in 16 reserved disks stops, and a server loses power, is rebuilt and returns.
The simulated network and CPUs have no rate limit, so this tests scheduling and failover, not speed.

| | 75,000 units/s per server, commit 5f2baec | 8,000, commit e2a4ad3 |
| --- | --- | --- |
| P1 to P5 | held | held |
| reservation windows missed | 0 of 114,054 | 0 of 15,497 |
| utilization in the storm; in the 3 s after the power loss; after the return | 97.8 to 99.0%; 92.7%; 96.2% | 95.3 to 99.0%; 87.6%; 94.1% |
| worst payment disk's p99 in the storm; after the server's return | 0.8 ms; 445 ms | 3.7 ms; 2.2 ms |
| reserved disks' stall: paths; coordinator; power loss | 0.38 s; 0.07 s; 1.17 s | 0.38 s; 0.06 s; 1.12 s |
| longest stall of any disk | 3.7 s | 8.6 s |
| busiest coordinator over the mean | 1.01 | 1.08 |
| two copies again after (disks of 1 to 4 MiB) | 8.4 s | 16.5 s |
| time and memory of the simulation | 85 minutes, over 30 GiB | about 12 minutes, under 32 GiB |

### On 20 machines

`dunvale-small.toml` has 6 servers of 3 cores, 10 hosts of 2 cores and 800 disks, with as many backups per unit of
capacity as the run on 425 machines. The machines are virtual, with tunnelled networking. The commit is 874f626.

| | Managers, paths and a coordinator fail | A server loses power and returns | The machines are the bottleneck |
| --- | --- | --- | --- |
| capacity in units/s | 30,000 | 30,000 | 118,000, measured with `throughput.toml` |
| reserved | 89% | 71%; 85% without the server | 87% |
| P1, P2, P4 | held | held | held |
| P3: longest stall | 5.1 s | 6.3 s | 3.2 s |
| P5: windows met | 11,036 of 11,036 | 13,512 of 13,512 | **29,939 of 30,513** |
| runs of missed windows with an event | 5 of 5 | 16 of 16 | 8 of 8 |
| clients' utilization in the storm | 98.6% | 92.4%, beside the rebuild | 101.5% |
| worst payment disk's p99 in the storm | 36 ms | 37 ms | 146 ms |
| reserved disks' stall | paths 0.48 s; coordinator 0.23 s | power loss 1.06 s; return 0.09 s | |

In the second run, every group had two copies again after 75 s. In the third, status showed a capacity of about
300,000 units/s, so **measured capacity did not find the bottleneck**. Disks with 32 requests in flight fell to 80% of
their reservation after the storm's onset.

### The limit of 425 machines

Servers have 8 cores; managers and coordinators 4; hosts 1, or 2 if they have a reserved disk. All
traffic passes through user-space tunnels on those cores. An idle round trip takes 1 to 2 ms, and the
hypervisor took up to 52% of a server's CPU time.

`flowdisk-tcp-probe` sends the data path's mix of 8 KiB messages over plain TCP, without encryption
or storage, with one outstanding per host and server.

| 400 hosts, 16 servers | Units/s |
| --- | --- |
| plain TCP | 247,000 (9,600 to 18,500 per server) |
| flowdisk's client requests in a storm, with TLS and devices of 20,000 units/s | 206,000 |
| the capacity that flowdisk reported in that storm, with all servers up | 209,000 to 229,000 |

That run reserved more than the network carried. Every reserved disk showed as unmet, and unreserved
disks stalled for up to 141 s. Reservations of 89% of a network limit were not run at this size. The runs below use
devices slow enough to be the bottleneck.

### On 425 and 992 machines

Both runs use default settings, TLS and real data, with 3 managers and 6 coordinators. The verdicts
come from the clients' merged records.

| | `dunvale-slow.toml` | `thousand.toml` |
| --- | --- | --- |
| commit | `16264d5` | `a529f31` |
| servers x units/s | 16 x 8,000 | 40 x 5,000; the 40 fastest of 44 machines |
| hosts, disks | 400, 12,000 | 943, 12,259 |
| reserved, before and after the server's loss | 81%, 87% | 82%, 84% |
| storm of 300,000 units/s | 400 disks | 66 disks |
| faults | leader killed; a server's power lost; all managers killed; 40 hosts cut off; a coordinator killed; paths restored | a server's power lost |
| P1, P2 | **held**: 176 million sectors read | **held**: 93 million sectors read |
| P3 | **broken**: no error, but 4,998 unreserved disks waited over 10 s, up to 99 s | **broken**: no error, but 14 unreserved disks waited over 10 s, up to 15.9 s |
| P4 | **held**: 92,166 windows | **held**: 37,113 windows |
| P5, outside the exemptions | **broken**: 97.6% of 56,594 windows met | **broken**: 99.4% of 23,691 windows met; 61 of 63 disks met all |
| runs of missed windows with an event | 74 of 74 | 63 of 63 |
| clients' utilization in the storm, the rebuild's period included | 93.7% | 95.4% |
| payment disks' median latency; worst disk's p99, faults included | 12 ms; 1.17 s | 7 ms; 1.07 s |
| reserved disks' longest stall | power loss 2.04 s, paths 0.73 s, coordinator 0.43 s, leader 0.29 s, all managers 0.11 s | power loss 1.50 s |
| every group has two copies again after | 60 to 64 s | 15 to 18 s |
| from the start of a new pool's processes until it is ready | 2 s | 7 s |
| creating and attaching all disks | 9 s | 7 s |
| leading manager's CPU in the storm | 14% of a core | 25% of a core |

The start and attach times of the first column are from an earlier run on the same machines. The
failed server returned only in earlier runs, where its return stalled reserved disks for 0.8 and 2.7 s.

- **P3.** The slow devices leave little surplus. In the first run, 500 greedy disks shared a ninth of
  the full profile's, about 16 units/s each, and a 1 MiB write costs 256. In the second, the five longest
  waits began during the rebuild, which takes half of the surplus. Neither run had
  [overdue requests](../docs/qos.md#overdue-requests).
- **P5.** In the first run, most misses were on disks with 32 requests in flight, while one server's
  machine had a round trip of 32 ms. In the second, 133 of the 138 misses were on one disk; their cause
  is unknown.

![Rates and latency on 425 machines](images/dunvale.png)

![Rates and latency on 992 machines](images/thousand.png)
