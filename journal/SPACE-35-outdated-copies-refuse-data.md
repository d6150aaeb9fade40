# SPACE-35: A returning server refused new data (partly fixed)

- **Found by:** an independent test of the store (model-labelled).
- **Symptom:** A server of a full pool failed, and half of the data was trimmed. After its return, new data got `ENOSPC` for 2 to 4 s. 88abd4d does so too.
- **Cause:** Its outdated copies counted towards the data limit. [SPACE-22](SPACE-22-purge-for-outdated-copy.md) had changed only the purger's input.
- **Fix:** Only full copies count. The source's size at the join would be no better bound, because it omits the later writes.
- **Test:** `UnevenMachines.DataThatWasTrimmedDuringAServersAbsenceLeavesRoomForNewData`.
- **Cost:** A server that catches up can accept data beyond its limit, as the pool could while it was down, and status shows that space as free. The other servers' limits
  and its own capacity still apply.
- **Still open:** Outdated copies that fill its whole capacity, as with `rebuild_reserve = false`, still give `ENOSPC`: to 47 writes, 10 ms apart, in the simulator.
  `Space.WithoutTheReserveOutdatedCopiesLeaveRoomForNewData` is an expected failure. No fix was tried. A backfilling member stores every write, and this one has no room.
  It cannot drop its copies first, because they may hold writes that no other server has.
