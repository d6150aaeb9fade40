# GROW-13: compaction delayed a store's migration until writes waited

Found by `SlowFilledPool.ReservationsHoldWhileItsStoresMigrate` (model-labelled), when unrelated messages shifted its random stream.

- **Symptom:** In a pool that is 90% full and 80% reserved, one server's migration took 1.5 s instead of 0.3 s. Its writes waited for a free segment, and the reserved disks got 92% of some windows.
- **Cause:** The maintenance jobs take one step each in turn. A step of compaction cost about 50 units, and one of the migration 1 to 11, so a round of compaction that was active at the start took most of the surplus.
  It gained little, because it cannot reuse the log that has been written since the migration's start. The end of the migration freed 17 segments.
- **Fix:** After each step of compaction, the migration runs until it has used as many units.
- **Rejected:** Priority for the migration. That of a large store takes minutes, and a full store needs compaction meanwhile.
- **Cost:** During a migration, compaction gets at most half of the maintenance's device time. That was not measured on a large store. GROW-8 remains.
- **Test:** That one, unchanged. It failed at 3 of 12 seeds with 278259cf, and at 4 of 12 with 4777b554. With the fix it fails at 1 of 24, seed 17, with 99.5% of three windows: a part of GROW-8.
