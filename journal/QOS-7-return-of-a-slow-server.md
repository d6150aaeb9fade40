# QOS-7: a slow server returns too late, or too often

Found by two independent tests of rates (model-labelled).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A recovered device returned 10 to 21 s late. | Its return waited for a network round trip near the shortest ever, which says nothing about a device. | After an eviction for the device, its capacity and the 5 s of writes suffice. | `JitteryNetwork.ARecoveredDeviceReturnsWithoutATrialDelay` |
| A restarted server with a slow device returned again and again. | The new process took the slow speed for the device's peak. | If it fails its first return, it expects its peers' capacity. | `EvictionTest.ARestartGivesASlowDeviceOneTrialSlow`: 2 evictions instead of 6 |

The first fix let a slow CPU return too, in 3 of 8 seeds of `slow-server/cpu/s20`. A saturated event loop lowers the capacity estimate, and the reason
named the device. A starved server now names its CPU (`SpeedComparison.ASaturatedEventLoopIsNoSlowDevice`), and seeds 1 to 16 meet every window.

## A round trip does not measure the CPU

`SlowServerCase.MeetsEveryWindowAfterTenSeconds/cpu40` missed 43 windows at 0673f936 and none at d274c508. It had failed at an [unrelated commit](connection-cost.md) before.
The first guess was a late detection. A trace of seed 1 showed that the server left on time, 3.2 s after its CPU fell to 40%, and **returned at 19.3 s, still slow**.

Its shortest round trip was 2.33 ms, which includes queueing: another run of the same pool reached 1.25 ms. While it was out, its probes took 3.8 to 21.5 ms, until one took 2.60 ms.
That is within a third of the shortest, so it counted as a recovery. Seeds 2 to 4 did not return, so any change of timing could pass or fail the test.

| Option | Verdict |
| --- | --- |
| A narrower margin, or several fast probes | Not built. It only lowers the probability, and on a real network the server's CPU is a small part of a round trip. |
| A benchmark of the CPU without load | Not built. It needs a baseline that survives frequency scaling. |
| After an eviction with a saturated CPU, every return is a trial | Chosen. A process that gets no core still shows its recovery without load, and returns as before. |

`HighLatencyNetwork.ASaturatedCpuReturnsOnlyAfterTheTrialDelay` makes every probe fast enough, and fails without the change. With it, `cpu40` misses no window.
A saturated server whose CPU recovers at once now stays out for 32 s at first, instead of at least 7 s.
A process that a quota holds between 25 and 60% of a core can still return on one fast probe; that case was not run.

## Limits

**Cost:** A restart still gives a slow device one trial, because that is how an operator accepts a slower device.

**Open:** The script of the restart held three times. That of the recovery held in 3 of 5 runs on an overloaded machine. The others missed 1 and 2 of 732
windows, which was not traced.
