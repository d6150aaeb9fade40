# QOS-28: misses on a saturated host have no event

Found by a developer's [scenario runs](scenario-runs.md#the-fixes-of-021-against-88abd4d) (model-labelled). Open, and present at 88abd4d too.

- **Symptom:** In `scenarios/qos/slow-server.toml` on six cores, closed loops missed windows for over 10 s, down to 94%, without an event.
  `qos/shallow-queues.toml` shows the same.
- **Cause:** `UnmetDetector` infers a closed loop from how soon a free slot is filled again. In a build that logged its state, slots counted as free for 0.9 to
  1.7 s of each window, and the queue as full for only 3.1 to 4.5 s. It therefore owed 163 to 311 IOPS to disks that reserved 500 and always had requests waiting.
- **Fix:** None was tried. The agent does not know how long a request has waited in its socket, and a longer allowance would report paced clients that met
  every window, as in QOS-25.
- **Test:** `SlowUnmetReport.ManyClosedLoopsOnASaturatedHostAreReported`, an expected failure.

## An attempt that was not adopted

The agent's own delay counts as time in which the client left a slot free. Excluding it cut the silent evaluations of one real record from 491 to 6 of 2,133,
and the silent simulated disks from 70 to 20 of 198. It raised the falsely reported ones from 32 to 94 of 319, and closed loops of 64 KiB stayed silent down to 87%.
