# Priority at every hop

## Problem

A host had one connection per server and path, and each loop handled everything that was ready in one pass. A due request
therefore waited behind surplus bytes in the socket and in the loop, whatever the device scheduler did. In the simulator, with a
CPU as the bottleneck and 20% reserved, a paced disk's p99 was 48 to 149 ms against about 1 ms on the idle pool.

## Design

- **Two connections per route** (1b43e20), and between servers while they copy (f32bd9c).
- **Surplus connections run last, in slices** (39680cd). Rounds of receives and of sends alternate, so a connection's sends are
  batched as before. The default class keeps the old order: a timer may run before a surplus connection is read, which the
  timeouts of control links do not expect after a pause, and a host of release 0.1.0 has reserved requests on its only connection.
- **An allowance** limits a flow's priority traffic to 1.25 times its reservation (5fbd3bf).

Two other structures were not built. Two independent route sets would double the idle pings, and would redirect congested surplus to
coordinators although the path answers. One route that fails with either connection would let surplus congestion move due requests.

## Gain of each part, by removal

`flowdisk-sim-qos 'B/d16/r20/alive' --count 3` at 8fb8d0f, with temporary switches. Each cell has the paced disks' p99 in ms, and all
delivered device units/s in thousands. Every window was met, unless a share is given.

| Variant | Server CPU | Host CPU | Coordinator | Server network |
| --- | --- | --- | --- | --- |
| all parts | 9.3; 31.1 | 3.3-3.4; 22.3 | 3.0-3.1; 21.8 | 66-68; 20.2; 99.7-100% |
| all parts, and the links honor DSCP | 9.1-9.5; 31.1 | 3.3-3.4; 22.3 | 3.0-3.1; 21.7 | 1.2; 20.3 |
| one connection | 66-73; 32.6 | 18-20; 21.7 | 48-55; 25.1 | 64-68; 20.2; 99.7-100% |
| no order in the loop | 67-72; 31.4 | 481-1,119; 27.1; **46-76%** | 45-53; 24.1 | 58-68; 20.1; 99.4-100% |
| order, but no slices | 53-73; 33.5 | 19-20; 25.6 | 22-23; 23.7 | 67-68; 20.2; 99.7-100% |
| slices of 1 ms | 11; 31.9 | 5.1-5.2; 23.4 | 5.2-5.3; 22.3 | 67-68; 20.2; 99.7-100% |
| no allowance | 11-12; 27.3 | 5.9; 18.3 | 6.5-6.6; 15.5 | 60-78; 20.2; 99.7-100% |
| neither connections nor order | 64-73; 32.9 | 91-149; 26.0; 97.8-100% | 48-53; 25.0 | 64-73; 20.2; 99.7-100% |

- The connections and the order work only together. In a FIFO network they gain nothing: that needs DSCP.
- Low latency costs 6 to 14% of a saturated CPU's throughput, because reserved requests no longer share system calls. These CPUs run at
  a quarter of full speed or less, so 200 us is short for them. The longest stall of a backup behind the coordinator rose from 0.3 to 3.5 s.
- With 89% reserved (`server-cpu`) nearly all traffic has priority. p99 fell from 21-34 to 15-18 ms, and throughput by 2%.
- Without any reservation, throughput changed by -2% (coordinator) and by under 1.2% (server and host CPU), in two seeds each.

On processes, `scenarios/cpu/` pins the bottleneck to one core. The machine was busy (load average 44 to 64, on that core too), so only
the host's figures show a direction. Three alternating runs:

| Scenario | Parts | Paced p50, ms | Paced p99, ms | Closed-loop p99, ms | Backups, thousand units/s | Windows met of 302 |
| --- | --- | --- | --- | --- | --- | --- |
| `host.toml` | with | 1.1, 1.0, 1.1 | 7.5, 7.4, 8.0 | 26, 20, 18 | 48, 55, 60 | all |
| | without | 1.5, 1.8, 2.0 | 61, 42, 13 | 11, 8.7, 8.4 | 45, 48, 48 | all |
| `servers.toml` | with | 2.0, 1.6, 2.1 | 10, 76, 13 | 8.6, 11, 8.6 | 20, 27, 29 | 302, **301**, 302 |
| | without | 1.9, 1.8, 2.1 | 13, 33, 73 | 10, 9.7, 10 | 24, 36, 27 | all |

The closed loop's p99 on the host rises; its requests beyond the allowance wait with the backups. fio without reservations, in four
alternating runs on the same busy machine, showed no difference beyond the noise: 94,000-110,000 against 85,000-116,000 reads/s of
8 KiB, at 30-33 against 27-34 us of CPU each, and 54,000-67,000 against 54,000-62,000 writes/s.

## Wrong guesses

**"A deadline within 20 ms identifies reserved traffic"** (1b43e20). The reservation clock refunds what the surplus served, so a
greedy disk with a reservation is always nearly due. With DSCP, two such disks took the network: the backups fell from 14,800 to
1,100 units/s, with stalls of 6.8 s. The allowance is a second clock without refunds.

**"Smaller surplus reads shorten the slice at no cost."** Before the allowance, 64 KiB instead of 256 KiB lowered p99 from 12 to 9.6 ms
on a server's CPU, and the throughput from 26,600 to 20,500. Not kept.

**"Each connection can keep the old ping rules"** (1b43e20). With 400 hosts whose backups wait at a slow server, it received 4,200 pings
and 1,900 audits per second, at about 145 us each. The priority pings delayed the surplus connections, whose timeouts caused resends and
more pings. Delaying pings while replies had `has_backlog` changed nothing (4,000 pings/s, 5,700 units/s). The likely reason is that the
queue was in the sockets, where the server does not count it. Since 8fb8d0f the host's own evidence decides: a ping that found requests
still waiting. Then one audit in 400 ms is the only check, and priority connections are pinged at most that often on its behalf.

| `400-hosts/server-cpu` | Pings and audits/s per server | Device units/s | Windows met |
| --- | --- | --- | --- |
| before (one seed) | 6,200 | 6,700 | 29% |
| 8fb8d0f | 950 | 38,800-39,800 | 100% |
| without the longer delay | not counted | 6,300-6,900 | 38-44% |
| with a fixed slice, instead of at least a tenth of the loop | not counted | 38,300-39,900 | 100% |

The case overstates the cost: its CPU has a twelfth of full speed, and its message rate is that of a full pool. With messages at full
speed, the old rules cost 5% (88,100 against 92,900 units/s) and no window. The proportional slice matters only in overload. With 120%
reserved in that case, the pool delivers 11,300-12,500 units/s with it and 5,300-6,100 without, but the longest stall is 13 s against 8.6 s.
After a silent path failure, throttled surplus reaches a coordinator in 0.43 to 0.87 s (six seeds).

## Coordinator failback

A route stayed with the first forwarder that answered. It now has that forwarder's rank in the host's order, and probes the better
coordinators in turn with a test write, so one that answers pings and drops requests gets no traffic back. Requests in flight finish on the
old route: in the tests, no request takes 30 ms during the return.

## Open

- The collapse with 400 hosts in overload, above.
- TLS handshakes already run on other threads, and scrub, sync and maintenance in bounded steps. None of them was changed or measured.
  Up to 8 maintenance steps can start in one iteration, and the start of a compaction round visits every segment.
- The handshake's packets are not marked.

## The client connections of light disks

Every unreserved disk's client connections were in the surplus class, so a light disk's request waited for the backups' slices in a
saturated agent. They now are in that class only while the flow is not light. Flushes and invalid requests never reach the flow, so the
pipeline counts them separately; otherwise a flood of them would run beside the reserved disks.

| `flowdisk-sim-qos`, one seed | Before | After |
| --- | --- | --- |
| `light/host-cpu`: light disks' p50; p99, ms | 71.5; 136.9 | 6.3; 15.7 |
| the same: the worst reserved disk's p99, ms; backups, units/s | 13.2; 4,380 | 18.3; 4,377 |
| windows met in it, `onset/host-cpu` and `host-cpu/d4/r89/dead` | all | all |
