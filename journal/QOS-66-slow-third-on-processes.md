# QOS-66: the new leaves meet fewer windows in `slow-third.toml` (open)

Found by the first comparison in which the scenario had [`separate_machines`](slow-third-on-processes.md), and so the rules for ten or more machines (model-labelled).
`benchmarks/run_scenarios.py --cores 16` ran two at a time on 32 cores, with the seeds 100, 110 and 120, and the builds in turn.

| | 4929c697 | 278259cf |
| --- | --- | --- |
| windows met on quiet hosts, % | 69.7, 93.7; 65.8, 67.4; 72.0, 68.3 | 91.0, 89.5; 91.7, 96.1; 96.0, 98.8 |
| of disks with hot blocks, % | 26, 84; 12, 24; 32, 18 | 77, 73; 78, 90; 90, 97 |
| map changes | 36, 22; 41, 40; 40, 36 | 25, 21; 9, 26; 29, 24 |
| each round's wait for the hypervisor, s | 328; 150; 6 | 399; 121; 30 |

P1 to P4 held in every run. The new build's five bad runs have 36 to 41 map changes and mostly `slow_server` events, and its good one has 22.

**The cause is not traced, and no fix was tried.** The simulator's [case](slow-third.md) rose from 56 to 90% to 90 to 96%, so the two models disagree. Here a starved process runs at full speed between its pauses,
and the other twelve servers would be 94% reserved. The guess is QOS-64: too many servers leave, `OverloadGuard` returns them, and each change costs a catch-up.

The next step is to alternate this scenario with the latency rule alone, the limit by capacity alone, and the change of the refunds alone. If the limit is the cause, return to that of 0.3.0, which also restores promise A11.
