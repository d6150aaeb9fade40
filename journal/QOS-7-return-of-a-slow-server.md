# QOS-7: a slow server returns too late, or too often

Found by two independent tests of rates (model-labelled).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A recovered device returned 10 to 21 s late. | Its return waited for a network round trip near the shortest ever, which says nothing about a device. | After an eviction for the device, its capacity and the 5 s of writes suffice. | `JitteryNetwork.ARecoveredDeviceReturnsWithoutATrialDelay` |
| A restarted server with a slow device returned again and again. | The new process took the slow speed for the device's peak. | If it fails its first return, it expects its peers' capacity. | `EvictionTest.ARestartGivesASlowDeviceOneTrialSlow`: 2 evictions instead of 6 |

The first fix let a slow CPU return too, in 3 of 8 seeds of `slow-server/cpu/s20`. A saturated event loop lowers the capacity estimate, and the reason
named the device. A starved server now names its CPU (`SpeedComparison.ASaturatedEventLoopIsNoSlowDevice`), and seeds 1 to 16 meet every window.

**Cost:** A restart still gives a slow device one trial, because that is how an operator accepts a slower device.

**Open:** The script of the restart held three times. That of the recovery held in 3 of 5 runs on an overloaded machine. The others missed 1 and 2 of 732
windows, which was not traced.
