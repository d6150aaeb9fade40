# Seed 118932: the check for two copies missed a lost marker

Found by the simulator.

- **Symptom:** After a promotion, the check found an acknowledged sector on one server only.
- **Cause:** A fault of the check. The new member had a durable lost marker, which counts as a copy. The check looked for markers in the index, where
  a repair that was not yet durable had replaced it. It also missed the markers of a server that was down.
- **Fix:** It reads the markers from the durable commits.
- **Test:** With only this change applied to 88abd4d, the seed passes with the same trace hash, f765e67b914f8bad.
- **Cost:** None.

## Seed 41001451: a marker that precedes the acknowledgement

- **Symptom:** At 44147e0, map 18 promoted server 3 and forgot the former member, server 0. The check found a sector only on server 1, whose copy was corrupt.
- **Cause:** A fault of the check, which 004b6fa has too (from reading). The sector's fragment was durable on servers 0 and 1 at 4.99 s, but other
  fragments delayed the client's acknowledgement until 15.60 s. At 15.58 s server 3 stored a lost marker with the fragment's version. The check
  counted a marker only for a write that was already acknowledged.
- **No data was lost:** Server 0 kept the group. Server 1 repaired the sector from it at 22.82 s, and server 3 from server 1 at 22.86 s.
- **Wrong guess:** That the promotion had skipped the corrupt extent.
- **Fix:** The check records the version under which each stamp is committed. A marker also counts for the write that has exactly its version.
  Counting it for every write in flight would be simpler, but would accept the marker of an older version.
- **Test:** `LostMarker.CountsAsACopyOfAWriteThatIsAcknowledgedLater` fails without the fix. The seed passes with the same trace hash, 13624bb52e165ae4.
