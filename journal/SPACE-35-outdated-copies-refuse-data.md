# SPACE-35: A returning server refused new data

- **Found by:** an independent test of the store (model-labelled).
- **Symptom:** A server of a full pool failed, and half of the data was trimmed. After its return, new data got `ENOSPC` for 2 to 4 s. 88abd4d does so too.
- **Cause:** Its outdated copies counted towards the data limit. [SPACE-22](SPACE-22-purge-for-outdated-copy.md) had changed only the purger's input.
- **Fix:** Only full copies count. The source's size at the join would be no better bound, because it omits the later writes.
- **Test:** `UnevenMachines.DataThatWasTrimmedDuringAServersAbsenceLeavesRoomForNewData`.
- **Cost:** A server that catches up can accept data beyond its limit, as the pool could while it was down, and status shows that space as free. The other servers' limits
  and its own capacity still apply.
- **Left by that fix:** Outdated copies that fill its whole capacity, as with `rebuild_reserve = false`, still give `ENOSPC`: to 47 writes, 10 ms apart, in the simulator.
  A backfilling member stores every write, and this one has no room.
  It cannot drop its copies first, because they may hold writes that no other server has.

## Without the rebuild reserve

- **Fix:** The store does have room: its reserve for the writes in flight. What a home server's incomplete copies hold beyond their sources no longer counts, up to a quarter of that reserve.
  Until it knows a source's size, the whole copy is taken as outdated.
- **First attempt:** It subtracted the present excess from a need that was half a second old. Once the catch-up had freed the data, the server was full until its next review: 26 failed writes instead of 47.
- **Test:** `Space.WithoutTheReserveOutdatedCopiesLeaveRoomForNewData`.
- **Limit:** That quarter is 0.9% of a large store, or 58 GB on a drive of 7.68 TB. More new data before the catch-up has freed any still gets `ENOSPC`.
