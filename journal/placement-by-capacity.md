# Placement follows capacity

Shedding was deleted in 27b141e: see [slow-server-eviction.md](slow-server-eviction.md).

## Problem

A write needs both members, so one slow server slowed every disk. The release evicted a server only below a third or
40% of its peers' speed, and moved a hot group by copying it first. Between 40% and 100% of the speed nothing moved:
on 423 machines, 1,574 disks stalled, and on one machine every reserved disk got 73% while the server kept its 80 groups.

## Design

A late server sheds groups as in a failover. One rule replaced the
exchange of hot groups and three eviction rules (4578e1e).

| Option for the map | Verdict |
| --- | --- |
| Evict the server. | Not built. It loses a server at 60% of its speed, and degrades all its groups. |
| Move the group's home. | Not built. The server would drop its copy, so a return is a full copy. Rebalancing would undo it, and a home server fills beyond the limit of a substitute. |
| Mark the home server as absent (`shed_homes`). | Built. It is the state of a failover, so the merge with the old copy and the cheap catch-up already exist. Released nodes ignore the mark, which is safe. |

The demand cannot be measured while the server is late: disks of depth 16 slow down until it is exactly full. The
first step therefore uses the rate from before the lateness, and later steps are an exponential search.

## What failed

Simulator figures are for 16 servers of 1,250 units/s, unless they name four servers.

| Fault | Cause | Change |
| --- | --- | --- |
| Network at 20%: 0% of windows, and the link carried 40 units/s of 250. | After each map change, 30 heartbeat replies carried the whole map. | A server asks one peer (4fbd20c). With the changes of 05da794: 100% in that run. |
| Four servers: 20 of 24 groups shed where 9 suffice. | Peers were judged by a capacity that followed their load, so steps moved one group each while the search grew. Steps also went on while the lag drained. | Device capacity, or the proved throughput. No step while the lag falls. |
| A step to 36% of the load kept 58% of the groups. | The hottest groups of one second were hot by chance. | The spread that Poisson arrivals explain is removed. |
| Four servers that slowed down together in an overload shed 4 times. | Each compared itself with reports from before the change. | The condition must hold in three consecutive samples. |
| A write-only overload of all networks changed 1 to 3 maps. | The peak of a noisy rate overstated the peers. | The peak of the lowest sample in each second: 0 maps in two runs. |
| CPU at 20%, writes only: evicted four times, 66% of windows. | Heartbeats timed out before any lateness showed, and all groups returned each time. | A second eviction within 30 s sheds all groups. Counting an earlier crash as the first broke a safety counterexample, so only evictions of the same process count. |
| CPU at 20%: the first step came after 6 s. | A starved loop samples seldom, and its device looks punctual. | Late timers are lateness: about 3 s (294ac3d). |
| No reservations, device at 10%: a stall of 11.0 s. | Nothing was due, so nothing was late. | Overdue units are demand: 6.6 s. |
| A failed trial on throttled writes missed 34 windows. | The device's burst hid the overload of one more group per second. | One group per 5 s, and a step after 0.5 s of lateness: none missed. |
| Processes: a second fault stalled a disk for 11.5 s. | The rebuild was starved for 48 s, and the recovered server was still waiting for its trial. | Probes that showed the slowdown restore all groups at once. |

## Read steering

`n` is the disk's outstanding units plus one, `h` the capacity that reservations leave, and `t` the transit time.

| Cost | Commit | Result |
| --- | --- | --- |
| the release: `n (1 + (t / 10 ms)^4) / h^2` | 4578e1e | Device at 20%, 5% writes: 0% of windows. Device at 40%: p99 of 422 ms. Network or CPU at 60 to 80%: 4 of 6 runs pass. |
| `n` | 4381ffa | All windows in six device, CPU and network cases, but 25 to 38 map changes where the next row has 4 to 11. |
| `n / h + t`, chosen | 7c5a38a | Device at 40%: p99 of 13 ms. Network or CPU at 60 to 80%: 1 of 6 runs pass. |
| `n (1 / h + t)^2` | af1b1ef | Network or CPU: 4 of 6. Devices at 20 and 40%: 3 of 6, and 1% of the windows on processes. |

The first two figures of each row are from an earlier rate controller than the counts of runs. No row wins everywhere.

## Results

`flowdisk-sim-qos 'slow-server/*' --seed 61 --count 3 --set are_managers_dead=true` at 0990c30. The windows met from
10 s after the slowdown, in percent, for each seed:

| Speed | Device | CPU | Network |
| --- | --- | --- | --- |
| 20% | 100, 100, 100 | **92.2**, 100, 100 | 100, **98.7**, **99.0** |
| 40% | 100, 100, 100 | 100, **99.7**, **94.4** | 100, **97.6**, 100 |
| 60% | 100, 100, 100 | **92.3**, 100, **89.7** | 100, 100, **99.7** |
| 80% | 100, 100, 100 | **99.5**, 100, 100 | 100, 100, **99.3** |
| 100% | 100, 100, 100 | 100, **99.9**, 100 | 100, 100, 100 |

The longest stall was 7.2 s, and the worst window had 95% of its reservation. Groups moved only at 20 and 40%. The goal
is met for devices, and missed for CPU and network. The misses also occur where nothing moves, while the surplus
controller keeps the bottleneck over 99% busy. With seeds 41 to 43 at 750118f, 21 of 36 runs passed, all 12 device runs
among them. With the controller and steering of 05da794's time, 14 of 15 write-only cases passed (one seed).

On processes, `scenarios/qos/slow-server.toml` (one of 16 devices at 20%) met 3,131 of 3,131 windows with each of the
seeds 61 to 63, on a busy machine. The longest stalls were 8.3, 7.3 and 7.3 s.

Ten minutes of saturation (`'slow-server/*/s100' --set duration=600 --seed 41 --count 3` at 750118f) changed no map in
any of the nine runs. They met 100% of the windows with devices, and 99.5 to 100% with CPU or network.

1,500 random fault runs (seeds 6,000 to 7,499), in which servers shed groups 965 times, kept P1 and P2.

## Open

- `stuck-device.toml` expects a stall of at most 2.5 s after a 100-fold slowdown, which the eviction met with 1.6 s. Reserved
  disks now wait 1.2 s, and backups 2.4 to 3.1 s on a busy machine.
- Only load shows a slow network or CPU. When the demand falls, such a server gets its groups back, and sheds them again when
  the demand returns.
- A shed group has one complete copy until it is rebuilt. If that copy fails, the group waits for the merge.
