# Tests that depended on the random stream

Each new message shifts the simulator's random stream. Four tests failed after unrelated fixes, and each had the same weakness with 278259cf or by its construction.

| Test | Cause | Change |
| --- | --- | --- |
| `UnmetAgreement` | It excused [QOS-25](QOS-25-event-without-a-miss.md) at one seed. | Bounds that name no seed |
| `SlowFilledPool.ReservationsHoldWhileItsStoresMigrate` | [GROW-13](GROW-13-compaction-delays-a-migration.md) | The store is fixed. |
| `SlowQosLatency.FullyReservedPool` | [QOS-62](QOS-62-onset-of-a-storm.md) | The goal at two of three seeds, 1.25 times the goal at all, and a stricter bound after the onset |
| `SlowQosStarvation.SmallReadsPassDeepLargeWritesOfTheSameDisk` | Its 256 queued writes cover a quarter of the disk. A read that overlaps one must wait for it: that took 2.96 s, and the other two 2.3 and 2.4 s. | The reads use a MiB that no write touches, with the same bound of 2.9 s. |
