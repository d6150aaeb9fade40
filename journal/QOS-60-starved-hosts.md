# QOS-60: the main job misses windows on starved machines (open)

Found by the run on [253 machines](../docs/scale.md#on-253-machines) (model-labelled), which met 73.7% of its windows.

- **Cause:** The misses are on hosts that lose much of their CPU time, and on disks with hot blocks beside slow servers (QOS-34). A paced disk misses a window that ends in a pause of over 100 ms.
- **Why it is open:** No scheduler completes a request while its agent does not run. No fix was built.
- **Test:** `UnmetReport.PacedDiskOnAStarvedHostMeetsItsWindowsOrIsReported` is the expected failure of the first cause. With 40% of the host's time stolen, in pauses of 20 to 150 ms,
  each of 30 seeds missed 6 to 20 of about 106 windows, and reported that.

QOS-35, the same on one machine, has no such test. Its clients, agents and servers share the cores, and the simulator has no model of that.
