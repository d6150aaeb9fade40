# QOS-3: overdue requests exceed the surplus

Found by an independent test of the admitted limits of rates (model-labelled).

- **Symptom:** Unreserved writers stalled for 13 to 23 s beside a device at 30 or 40%, and with no fault at 87% reserved.
- **Cause:** Overdue requests had only the floor while the reservations were met, although P3 outranks P5.
- **Fix:** Overdue jobs get up to half of a node's capacity, once the first one's wait plus the time for all of them at that rate reaches 1 s.
- **Test:** The cases of `SlowQosStall` in the table, which gives seed 1 with a live manager.

| Case | Longest stall, before and after | Lowest window of a reservation, before and after |
| --- | --- | --- |
| `MoreLargeWritersThanTheSurplusCanServe` | 17.8, 9.0 s | 100, **85%** |
| `LargeWritersBesideADeviceAt40Percent` | 13.2, 9.0 s | 65, 96% |

`ManyWritersBesideADeviceAt30Percent` stalled for 14.0 s, and has the least margin: 7.4 to 9.1 s at 20 new seeds, and 9.1 to 9.8 s at the four worst seeds of the first variant below.

Two variants lost. A fixed wait of 750 ms stalled that case for up to 9.93 s in 20 seeds. Also counting a write's wait for credit at the device
cost `ManyBackupsInASmallSurplusThroughARebuild` 7 windows, and the first case 2,049 instead of 1,900.

## Cost: QOS-20 (open)

In the first case, one request of each writer needs 13 s of the surplus, so no schedule keeps both promises. The reservations now yield:
1,900 of 2,176 windows miss. Unreserved disks can cause that with enough large requests. The test expects this failure.

`ManyBackupsInASmallSurplusThroughARebuild` now misses up to 6 of 4,392 windows, by 0.7%, in 2 of 6 runs, and expects that failure too. Without the fix it met every
window, but stalled for 10.7 s at 2 of 4 seeds. Repaying the due jobs from the floor was tried and reverted: 1 of 4 seeds still missed 19 windows.
A node does not know a request's age, so it also hurries fragments that could wait longer. Marking the old ones in the host's report was not tried.

A request behind others of its own disk can still take over 10 s from its submission. P3 does not count that as a stall.
