# QOS-50: a late leave after irregular pauses

- **Symptom:** `SlowTenthOfThePool` with `LongPauses` failed after a change of the agents' timers: one server asked for its leave after 15 s, and windows fell to 90%. Without that change it misses windows at seeds 2 and 18 of 24, down to 99.2%.
- **Cause:** A server judges its pauses over the last second, and loses its evidence as fast as it gains it. With random pauses of 100 to 400 ms, many seconds have too few of them. In others the server catches up, and does over 1.25 times its peers' work, which counts as an excuse for late timers.
- **Tried:** No such excuse for a process that runs for under a quarter of the time (commit 3cf3c5a6). The time until both servers are on leave, at 32 seeds:

  | | Median, s | Over 8 s | Longest, s |
  | --- | --- | --- | --- |
  | as it is | 5.6 | 7 | 11.75 |
  | without the excuse | 4.75 | 3 | 11 |

  It was not adopted. It leaves the tail, and lets a hot server leave, which `SpeedComparison` forbids on purpose.
- **Fix:** The pauses are part of the [write latency](latency-at-equal-load.md), which is averaged over 2 s. No round counts with more than three times the limit, which tells one long pause from several. A catch-up within the peers' spare rate is no excuse.
- **Test:** `SlowLeave.FollowsIrregularPausesInTime`; `WriteLatencyLeave.SinglePausesMoveNoGroup`.
