# Where the time of a failover went

The audit at cf5278a broke P3 in episodes that nobody had examined, and five fault scenarios missed their stall goals.
The audit's seed determines its fault schedule, so the episodes could be listed without a run. A simulator copy of its
14 disks (`AuditCluster`) then reproduced each at the first attempt. Figures are from the simulator unless marked.

## A reserved request waited 11 s after a pause

The wrong guess was the etcd outage. It only kept the paused server from being evicted. On resuming, that server reported
its 8.5 s pause as deadline lag, and the hosts slowed their clocks 17-fold, as for an overload. Fragments then fell
beyond the 2 s horizon and were sent without a deadline. At weight 1, each got a turn only every 750 ms, while later
fragments passed them.

| Option | Longest latency, three seeds |
| --- | --- |
| before | 12.8, 10.1, 12.1 s |
| the lag grows no faster than time passes (ed13a00) | 0.55, 0.59, 0.60 s |
| scale the horizon with the slowdown | Not built: 64 requests would still take 5 s, and 13 s after a pause of 22 s. |

Alone, the fix lengthened a greedy disk's stall after a partition to 2.55 s. The likely reason is that the false overload
had slowed the reservations' catch-up. A trace of that run showed another fault: for 600 ms after the eviction, the whole
floor went to the idle credit of rebuild and maintenance. Clients now come first there (9143c08).

## Unreserved requests waited 16 s behind one slow device

The guess was the rebuild, but the waits continued after it had ended. The device, at 1,000 units/s, served 950 due units/s,
although an even share of the reservations is 600. Idle servers served the reserved disks from their surplus, which costs
no reservation. Those disks therefore spent most of their reservation at the one bottleneck. Every unreserved disk's queue
collected there, which kept the other servers idle. The pause was only the trigger. The remedy is in the scheduler:
[overdue requests](qos-overdue-requests.md).

| Longest latency | Before, three seeds | With 9143c08 and df87bba, two seeds |
| --- | --- | --- |
| one device at 50%, and a pause of 2.5 s | 16.4, 11.6, 19.4 s | 5.2, 5.2 s |
| one device at 25%, and a pause of 9.6 s | 29.3, 28.3, 31.4 s | 5.3, 6.1 s |

An eviction cannot help. At 50% the device has not failed, and at 25% it holds last copies until the rebuild ends.

## Detection

A fixed timeout of 1.1 s instead of 1.5 s would evict healthy servers on a busy machine. There the observer's own timers are
late too, so the timeout now grows with their lateness, up to 1.7 s. A starved server whose peers run on idle machines
gets only the 1.1 s.

Each server's routes had their own timeout, which began with the first request to that server. After a host lost its paths,
a disk with one request in flight met those timeouts one after another: its longest latency was 1.95 s with 8 servers. One
overdue ping now starts pings to all servers, and the latency is under 0.6 s.

## Obsolete copies

A resent request joined its flow's queue behind its own first copy, which still waited on the cut connection or carried
the old group epoch. With 64 requests queued and a few turns per second, the disk's share went to replies that nobody read.
Skipping such a job when it starts is not enough, because the fair queue has charged its flow by then. Servers now remove them
on a map change, on a closed connection, and when the host names the requests that it has moved (df87bba). Closing the old
connection instead would cost a TLS handshake for each false alarm.

| 40 hosts, devices of 500 units/s, depth 64; 8 cluster seeds | Seeds in which a redirected disk stalled over 1 s |
| --- | --- |
| without the host's notice | 1 (1.05 s) |
| with it | 0 |

Seed 1 had stalled for 1.16 s without any removal. The 40-host tests therefore have their original load again. In 2 of the
8 seeds with the notice, and 1 without, the limited disk of a host that was not redirected completed nothing for 1.2 to 1.6 s.
Its limit of 50 is about its fair share. The cause was not traced.

## A returning server

On 425 machines, a server's return had stalled reserved disks for up to 2.7 s. It joined 2 s after its start, but a host
repeats a hanging connection attempt only after about 4 s. It now waits until it has as many hosts as its peers. With one host
whose connections hang for 3 s, the stall fell from 0.62 s to under 0.1 s. That this was the cause on those machines is not confirmed.

## Redirection of many hosts is bound by TLS handshakes

In `faults/triple-role.toml`, on running processes, all 200 routes are found silent within 0.3 s of each other. Their 400
handshakes then take 0.6 to 0.8 s on 12 shared cores. A third of the routes meanwhile try a second coordinator, which looked like
the cause. Doubling that delay gave stalls of 1.13 and 1.04 s, against 1.25, 1.02 and 1.06 s, so it was not kept. Standby
connections would remove the handshakes, at the cost of two idle connections for each host and server. They were not built.

## Result on running processes

All changes are included, with those of the scheduler. The earlier runs shared their cores with more work, so this is not a
controlled comparison.

| Longest stall of any disk | Before | At 5f8f8e2 |
| --- | --- | --- |
| paused server | 2.51 s | 1.72 s |
| stuck device | 2.47 s | 1.44 s |
| wiped server | 1.22 s | 0.61 s |
| 40 hosts redirected | 1.02, 0.99 s | 1.12, 0.99, 0.97 s |
| then four roles killed | 1.81, 1.66 s | 2.11, 1.48, 1.28 s |

`faults/rebuild-at-85-percent.toml` met 99.99%, 99.95% and 99.56% of its windows, and only 85% at 95b832f under a load average of 60.
In that run its paced disks had a median latency of 20 ms, against 2 ms in a simulator copy, whose closed loops got 107% of their
reservation. Those loops need a mean latency under 16 ms, so scheduling delays are the likely cause of the remaining misses.
