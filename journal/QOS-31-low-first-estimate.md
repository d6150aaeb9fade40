# QOS-31: a low first estimate of a device stays

Found by an independent test (model-labelled), in 1 of 3 replacements of a drive on a busy machine.

- **Symptom:** The new server's planned capacity was 93 to 764 units/s beside peers of 12,000 or more, and status showed no problem.
- **Causes:** The cost of a write came from three samples of 20 ms at the start, and was never measured again. The manager stored the median of the first 5 s,
  which only ten minutes of higher samples could raise. And the eviction accepts a device that has always been slow, so nothing reported it.
- **Fix:** The server repeats the write probe while the cost exceeds 1, and uses the lowest of the last three results, because contention only slows a probe down.
  The manager stores a first value below half of the median device only after two minutes, like any other decrease. Status names a server below a quarter of the median.
- **Tests:** `WriteCostProbe.*` and `NewDeviceCapacity.*`.
- **Cost:** On a device with slow writes, 60 ms of probe writes every 5 minutes.

Four servers without a device model ran on one file system of a busy machine. One was erased, and started beside four `dd oflag=direct,dsync` loops of 4 s.

| Program | Planned units/s of that server, 5 and 35 s after the loops | The others | Problems |
| --- | --- | --- | --- |
| 004b6fa, 1 run | 2,679; 2,679 | 100,530, 55,174 and 5,104 | none |
| fixed, 1 run | 174,473; 174,473 | 95,985, 75,646 and 187,104 | none |

The first start of a pool shows the fault too, without any `dd`: the 5,104 above. In the fixed run, one server had 3,528 after 6 s.

## Options

| Option | Verdict |
| --- | --- |
| Count a suspect device with the median of the others until it is confirmed. | Not built: a device that is really slow would admit reservations that it cannot keep, for two minutes. The low value therefore bounds admission while it lasts, and is not stored. |
| Let any doubling in the first two minutes replace the first value. | Not built: a tenant's large reads could raise it. |
| A longer probe at the start | Not built: contention can outlast any probe, and every start would wait. |

A simulated device behind the model did not reproduce the first cause: the model makes up for 100 ms of a late store, which covers the whole probe.
Writes that stayed throttled kept the server out instead. The estimator therefore has a unit test.

If most servers of a new pool start during contention, none is suspect. Their figures then rise after ten minutes, or at `flowdisk capacity reset`.
