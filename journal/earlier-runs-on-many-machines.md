# Earlier runs on many machines

These runs used the rate control of release 0.1.0, without the floor or the eviction of slow servers, and their utilization leaves out the cost of stripe splits. Each figure is from one run.
Their scenarios are in `scenarios/machines/`. [Where the time goes](where-the-time-goes.md) has the later runs.

## On 20 machines

`dunvale-small.toml` has 6 servers of 3 cores, 10 hosts of 2 cores and 800 disks, with as many backups per unit of
capacity as the run on 425 machines. The machines are virtual, with tunnelled networking. The measured commit is not in the history; 42d8eee2 recorded these runs.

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

## The limit of 425 machines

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

## On 425 and 992 machines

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

![Rates and latency on 425 machines](../docs/images/dunvale.png)

![Rates and latency on 992 machines](../docs/images/thousand.png)

## Throughput against the number of servers

`throughput.toml` saturates devices of 75,000 units/s with 8 KiB requests, 30% of them writes.

| Servers, hosts | Device units/s | Per server |
| --- | --- | --- |
| 4, 100 | 125,000 | 31,300 |
| 8, 200 | 169,000 | 21,200 |
| 16, 400 | 206,000 | 12,900 |
| 40, 943 | not measured; 187,000 with the devices of `thousand.toml` | |

The tunnels' cost is per packet. With more servers, fewer of a host's requests share a packet, and
every disk's writes wait for the slowest machine.
