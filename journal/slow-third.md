# A slow third of the servers

## Problem

[The main job](where-the-time-goes.md) met 73.7% of its windows on 253 machines, of which a third of the servers were slow at once. No simulator case had that tail.

## The model

```sh
flowdisk-sim-qos 'slow-third*' --groups --count 6
```

| | The machines | `slow-third` |
| --- | --- | --- |
| servers; units/s of a device | 136; 12,500 | 30; 2,000 |
| slow servers | 44 | 10, at random; one is exchanged every 15 s |
| autocorrelation of the slowness after 10 and 40 s | 0.9, 0.7 | 0.90, 0.67 (computed) |
| a slow server | loses half of its time, and delivers 24 to 48% of its device | the same, in pauses of 4 to 20 ms, with a speed of its own |
| a quiet machine | loses 9 to 17% | loses 12%, in pauses of up to 12 ms |
| reserved share of the devices | 63% | 61% |
| reserved disks | 2,000 IOPS, depth 128, 30% writes, 8 MiB | the same: 6 paced with Zipf 0.6, 6 paced and uniform, 2 closed loops |
| slow hosts | a tenth | one of ten, for the whole run, with a disk of each paced kind |

Every window counts, also those of the first seconds and those after an exchange. The reserved load starts at once, on servers that are already slow.
The result has a cliff in the slow servers' `cpu_speed`: 0.010 met 9 to 31% of the windows, 0.0115 met 30 to 70%, and 0.013 met 86 and 87%. The case has 0.012.

| Windows met, % | The machines, one run | 6324e461, seeds 1 to 6 |
| --- | --- | --- |
| all | 73.7 | 60, 78, 49, 81, 69, 69 |
| quiet hosts: closed loops | 96.8 | 60 to 95 |
| quiet hosts: paced, uniform | not run | 58 to 94 |
| quiet hosts: paced, Zipf | 81.4 | 52 to 83 |
| slow hosts: paced, Zipf | 11 | 1 to 11 |

So pacing costs nothing, and hot blocks cost 7 to 27 points.

## The limit

Two oracles know the slow servers. Each cell has the windows met on quiet hosts, in percent: closed loops, uniform, Zipf.

| Oracle | Seed 1 | Seed 3 | Seed 5 |
| --- | --- | --- | --- |
| `slow-third/oracle` moves the groups with their data, at no cost | 100, 100, 100 | 100, 100, 100 | not run; seed 2 as the others |
| each slow server asks at once to leave all groups, without a limit | 100, 100, 84 | 100, 100, 100 | 100, 99, 98 |
| the same, 1.5 s after an exchange | | 100, 99, 98 | |
| the same, 3 s after it | | 94, 95, 92 | |
| it keeps half of its groups, and no read goes there if it has a choice; the best of two variants | | 100, 100, 98 | |
| at once, and a hash decides which of two slow members stays | 100, 100, 98 | 100, 100, 100 | 100, 100, 96 |
| at once, and both stay | 100, 100, 98 | 100, 100, 100 | 94, 95, 96 |

The second oracle needs switches in the product, and is only in the history: commit 975f668e.
The disks of the slow host meet 17 to 70% of their windows even with the first oracle, because their agent lacks the CPU time. That oracle misses nothing else, so writes that two of three members acknowledge were not tried.

**A delay of 3 s costs 5 to 8 points.** A paced disk then has a backlog, and the pool has little capacity left to clear it.

## What each change gains

Windows met on quiet hosts, as above. The simulator is deterministic, so each cell is one run.

| Change, with those above it | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 | Seed 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 6324e461 | 75, 77, 59 | 95, 92, 83 | 60, 58, 52 | 94, 94, 83 | 90, 84, 68 | 89, 89, 62 |
| a limit by capacity, and all requests in one map | 95, 95, 76 | 97, 96, 88 | 90, 91, 84 | 96, 93, 83 | 89, 89, 75 | 92, 90, 76 |
| requests by write latency, as of c83bef45 | 100, 99, 78 | | 96, 97, 89 | | 97, 91, 87 | |
| takeovers | 100, 98, 85 | | 100, 97, 90 | | 95, 92, 89 | |
| as landed, at b1672cba, with that day's other changes | 100, 99, 90 | 100, 98, 89 | 94, 93, 91 | 100, 98, 85 | 95, 93, 86 | 99, 96, 95 |

Over all quiet disks, that is 90 to 96%, against 56 to 90%. The longest stall of the last row was 7.5 s, and every miss had an event. A run varies by about 3 points with any change of the messages.
The limit and the takeovers without the requests by latency met only 80 to 85% in seeds 1, 3 and 5. One of those runs stalled a disk for 11.0 s, and another had a miss without an event.

**The goal, every window on quiet hosts, is missed.** What remains is the time until a server asks, and the catch-up of a takeover, whose source is the saturated server.

### The limit by capacity

A tenth of the machines may always be out, because admission leaves that free. Beyond it, the reservations in use must fit into 95% of what stays in service, and most machines must serve all of their groups.
A slow server that throttles the disks lowers the measured load, and so may leave even a full pool. The exchange of a quarter between servers at the limit was therefore removed.
The price is that the leaves can exceed what the demand allows: `ManyLeaves.EndWhereTheOthersWouldLackTheCapacity` needs the shares of 8.84 servers, and one of its seeds keeps 8. That bound was an expected failure until QOS-64.

The heartbeats carry the reserved load only while a server is on leave. The first version always sent it, which changed the random stream of every simulator test. The first map of a burst therefore relies on the committer's own load.

The 95% is not calibrated. The first oracle meets every window at 94%, but `scenarios/slow-third.toml` with all slow servers out does not. The limit counts no capacity for the groups in which a slow server must stay, which are 8% of the pool's load here (computed).

**Leaves at the onset of a load exceeded the capacity, and stayed ([QOS-64](QOS-64-leaves-exceed-capacity.md) has the fix).** An independent test on processes (model-labelled) paused 5 of 12 servers for 40% of the time, and raised the load at once to 80% reserved.
All five gave up groups within 1.1 s, and the disks then got 963 of 1,200 IOPS. With 0.3.0 none left, and they got over 1,300. Two causes are inferred, and no fix was tried:

- The measured load lags at an onset, and nothing takes a leave back.
- A server on trial counts with its quarters of a capacity, but carries only those quarters of the mean load. The servers in full service then saturate at a measured 86%, so a return above 95% would not have started either.

The next attempt should judge the reserved share of the servers in full service, and return a quarter while they are saturated.

### Takeovers

A server that becomes slow finds a third of its partners on leave. It stays in those groups and gets all of their reads, which is about 620 units/s (computed) on a machine that delivers 550 to 1,100. In seed 1, one such server was saturated for 45 s, and the Zipf disks' p99 was 10 s. With takeovers it is 3.9 s.

| Option | Verdict |
| --- | --- |
| The substitute copies the group | Not built. It takes seconds with these working sets, and hours with a real group. |
| A hash chooses the server that stays | It needs a catch-up for every such group, also where nobody is late, and gives groups to a server however slow it is. |
| Both stay | Worse in seed 5, and the same objections. |
| **A partner that is not late takes groups from a late server, until their numbers are even** | Chosen. The map needs no field: a home server that catches up beside such a server stays, and the earlier member leaves first. |

The gain is small: 0.7 to 2.5 points of all windows on quiet hosts, which is within the variation between runs. It will be smaller where a partner has missed many distinct blocks. A partner that is evicted takes over nothing.

### Two ways in which a leave ended by mistake

- The first limit was checked again for servers on leave. A rise of the load then returned a slow server to all of its groups. The limit now only stops further steps, so a pool that was idle during the leaves can be overcommitted until the servers recover.
- In 0.3.0 too, the join of any server ended every departure: its space was not reported yet, which counted as a lack of room. `ManyLeaves.OverlappingCrashesLoseNoWrite` found it, because each such return counted as a failed trial, and the last server returned 400 s after its recovery.

### Causes

While any server was on leave, a starved host's misses named a slow server: none of 96 events of its disks said `host_stalled` in seeds 4 to 6. Now about two thirds do. The others still name a slow server, although those disks also miss without one.
Every event of a quiet host names a server that is or was slow.

## Tests

3,000 seeds with leaves (from 400,100,000 and 400,200,000) and 60 of large pools passed. Their pools rarely exceed the old limit, so `ManyLeaves` also ran with 30 more seeds for each of its two kinds of crash.
On processes, 4 of 10 slow devices left. A committer of 0.3.0 then returned two of them, as its limit requires, and the pool recovered with its data intact. That was one run by hand.

## Durability

Every write still has two copies on two machines, and every group a complete one. But with a share *s* of the machines on leave, 1 - (1 - *s*)^2 of the groups have only one complete copy: 19% at the old tenth, 36% at the old fifth, 56% at a third, and under 75% at the new bound.
Such a group has two pairs of devices whose loss destroys data, instead of one, and one more for each substitute that was replaced. The failure of its complete copy needs a merge with a slow server.
A planned restart is also refused more often, because the server is some group's only complete copy. It then stops as in a failure.

## Not changed

| Suspect | Finding |
| --- | --- |
| Reads at slow servers | Sending none to a departing server that has a complete partner made it worse: 86, 83, 74 against 90, 87, 80 in seed 3. The other servers are at over 90%. |
| Slow substitutes | One map for all requests avoids those that ask together. A later one hands its writes on without a copy. Substitutes are still chosen by their number of groups. |
| Every other server must answer | Not examined further. The rule protects the last copies from a server that is about to fail. |
| The leave time of a server on trial | It runs at the full rate, because the groups that it has left have one complete copy for all of that time, which `leave_timeout_minutes` bounds. A server that is slow for a third of the time accumulates none. |
| The catch-up at a return | It takes 5 to 13 s in the storm. The returning server serves no reads meanwhile. |
