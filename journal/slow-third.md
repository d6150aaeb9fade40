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
