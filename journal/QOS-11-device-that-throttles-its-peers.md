# QOS-11: a device at 42% is not evicted (partly fixed)

Found by an independent test of rates (model-labelled).

- **Symptom:** With one of 12 devices at 42%, reserved disks got 69% for as long as the fault lasted. d64d0fd shed groups from such a server.
- **Cause:** The eviction required its peers to serve twice its throughput. But the disks wait for the slow server, so in the simulator
  the peers served about 1,400 units/s against its 840.
- **Fix:** A late server with under half of the expected device capacity is too slow if its probes wait for that device, and its peers serve 1.25 times its units, more requests,
  and about as many writes. The capacity alone is no evidence, because [a tenant could lower it](slow-server-eviction.md#open).
- **Test:** `SlowServerDevice.At42PercentIsEvictedAlthoughItThrottlesItsPeers`, and `SpeedComparison.ADeviceBelowHalf*`.
- **Cost:** The pool loses what such a device could still serve, and rebuilds its groups.
- **Open:** The script still fails. On an overloaded machine, its worst window rose from 65-73% to 81-93% in four runs, and the control had 102%.
  The one run whose log was read evicted the server. The rest is not traced. At the script's rates, 1 of 16 simulator seeds missed one window, by 0.03%.

## QOS-22 ([fixed later](margin-floor-and-late-devices.md))

A device above half of its speed stays, even if its share of the reserved writes does not fit. At 55%, every window misses, down to 88%:
`SlowServerDevice.At55Percent*` is expected to fail. By the rule, one above a third also stays if the pool serves only writes.
