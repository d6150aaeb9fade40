# Runs on separate machines

Every run, in order. Each was made once, on virtual machines with tunnelled networking. The current
figures are in `docs/scale.md`. The simulator and 30 local hosts had shown none of these faults.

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

Five runs then used 20 machines, at a commit that is not in the history; 42d8eee2 recorded them:

| Run | Result |
| --- | --- |
| 89% reserved; managers, paths and a coordinator fail | All windows met. The verdict on P3 was void: the pool was shut down while the clients were still draining their queues. |
| `throughput.toml` | 118,000 units/s, while status showed 302,000 to 372,000 |
| a server loses power and returns | Every promise held. No group finished its rebuild in the first 28 s. |
| 87% of the 118,000 reserved | 98.1% of the windows. Servers and hosts were both about 78% busy. The likely cause, not confirmed, is that neither saw a standing queue of 10 ms by itself. |
| the first again | Every promise held. |
