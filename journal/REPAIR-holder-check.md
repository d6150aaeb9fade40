# Seed 118932: the check for two copies missed a lost marker

Found by the simulator.

- **Symptom:** After a promotion, the check found an acknowledged sector on one server only.
- **Cause:** A fault of the check. The new member had a durable lost marker, which counts as a copy. The check looked for markers in the index, where
  a repair that was not yet durable had replaced it. It also missed the markers of a server that was down.
- **Fix:** It reads the markers from the durable commits.
- **Test:** With only this change applied to 88abd4d, the seed passes with the same trace hash, f765e67b914f8bad.
- **Cost:** None.
