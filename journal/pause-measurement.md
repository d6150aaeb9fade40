# Measuring the pauses of a server

## Problem

`SlowTenthOfThePool.MissesNoWindowAfterTenSeconds/LongPauses` failed at 0673f936: 12 of 20 disks missed windows, down to 92%. It had passed at d274c508.
Two of its 20 servers run half of the time, in pauses of 100 to 400 ms.

The first guess was that a server on [leave](slow-server-leaves.md) returned while it was still slow. The trace showed no return. The second server asked for its leave only 11.4 s after the slowdown.

`SpeedMeter` adds up the delays of a 5 ms timer, which it stopped after one punctual round with a share under 25%. The round's own timer of 250 ms measures only the part of a pause that follows its deadline,
and misses shorter pauses altogether. The low share that it measured then kept the 5 ms timer stopped. For over 3 s the server measured 5 to 25%, and its evidence fell from 1.8 s to zero.
The commits in between did not touch the meter, and were not bisected.

## Options

| Option | Verdict |
| --- | --- |
| A lower threshold or a shorter confirmation | Not tried. The measurement would stay wrong. |
| Run the 5 ms timer always | Not tried. It wakes every idle server 200 times a second. |
| **Run it for 5 s after any delay above 32 ms** | Chosen. 32 ms is the mean wait that the rule for pauses tolerates, and 5 s is twice its confirmation time. |

It applies from ten machines on, because only these pools have a rule for shares under 50%.

## Results

Seconds from the slowdown until each of the two servers first asks for its leave, in the simulator, with one run per seed:

| Seed | Before | After |
| --- | --- | --- |
| 1, the test's | 6.4 and 11.4; windows missed | 3.6 and 3.9 |
| 2 | 5.1 and 6.0 | 4.2 and 5.4 |
| 3 | 4.3 and 7.1 | 3.2 and 5.3 |
| 4 | 3.5 and 8.6 | 4.0 and 5.4 |
| 5 | not run | 4.9 and 7.9 |
| 6 | not run | 5.9 and 7.2 |

No other run missed a window. The share of one second still varies with the pauses, so the time varies too. The change has not run on real machines.
