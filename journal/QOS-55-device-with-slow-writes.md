# QOS-55: a device with writes of 60 ms keeps its groups

Found by a test of failures known from the field (model-labelled).

- **Symptom:** One of four devices took 60 ms per write, and a disk with 16 requests in flight got 60% of its reservation for as long as that lasted.
- **Cause:** A server left only if its probes took over 100 ms and its throughput or capacity was far below its peers'. This device's were normal.
- **Fix:** A server [compares its write latency](latency-at-equal-load.md) with its peers' at its load, in a pool of any size. It stays out until that latency is under three quarters of the limit.
- **Test:** `WriteLatencyLeave.ADeviceWithSlowWritesIsOutUntilItRecovers`. The script met all 46 windows, with at least 1,981 of 1,500 IOPS.
- **Cost:** A device that is meant to be much slower than the others, with writes of over 32 ms, leaves too, and is rebuilt after the leave timeout. No format or message changes.
