# The slow third on real processes

## Problem

[The main job's tail](where-the-time-goes.md) had only been seen on 253 machines, and [in the simulator](slow-third.md). `scenarios/slow-third.toml` shows it with the real programs on 8 cores, in 62 s.

## The fault

`starve` alternates SIGSTOP and SIGCONT at exponentially distributed intervals. A CPU quota would need a cgroup, and has a fixed period. One of six slow servers changes every 14 s, which is a correlation of 0.82 after 10 s (computed), against the machines' 0.9.
The pauses' length on the machines is unknown, so **it was fitted to their result.** With one run each of 0.3.0 on busy cores, means of 30, 60 and 100 ms met 97, 86 and 41% of the windows. The scenario has 70 ms.

Unlike the machines, a starved process runs at full speed between its pauses. So the scenario rewards a change of shares or of the order, and less work per request hardly at all. The load generator of a starved host is not paused.

## Measurements

Four runs side by side on a virtual machine of 32 cores, the builds in turn. Each round waited 1 to 159 s for the hypervisor, and the rounds that waited longer tended to be worse.

| Windows met on quiet hosts, % | 278259cf | 6324e461 |
| --- | --- | --- |
| `slow-third` | 43, 61, 71, 73, 76, 79, 85, 88, 90 | 55, 63, 67, 69, 72, 75, 79, 83, 88 |
| its paced disks with uniform offsets, median | 97 | 83 |
| its paced disks with hot blocks, median | 46 | 50 |
| `slow-third-oracle` | 83, 87, 92 | 56, 77, 93 |
| longest stall in `slow-third`, s | 7.4 to 8.1 | 7.7 to 9.9, and once **10.7** |

- **Hot blocks cost 33 to 51 points,** and pacing little: the two groups differ in nothing else.
- **The oracle is no upper bound.** Without the six servers, 94.5% of the others is reserved, and most events say `overcommitted`. The slow servers have to keep a share. No oracle that chooses those shares was built.
- At 36ab4d54, with the new leaves, twelve runs met 69, 74, 81, 83, 84, 85, 86, 86, 87, 88, 89 and 91% on quiet hosts: a median of 96% with uniform offsets, and 67% with hot blocks. The longest stall was 8.3 s.
  They ran three at a time and not in turn with 278259cf. The six without a wait for the hypervisor met 74 to 88%, and 278259cf's three such runs 79 to 90%, so no gain is shown.
- P3 broke in one run of 6324e461, which was not traced. In two of the six oracle runs, a miss had no event.

## The scenario lacked the rules of a large pool

A model-labelled test of the leaves found that `cluster up` gives all servers one address. The pool then counts as one machine, so none of the runs above used the rules for ten or more machines, in either build.
`separate_machines` now gives each server its own loopback address.
