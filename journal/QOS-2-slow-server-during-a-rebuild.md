# QOS-2: a slow server stays during a rebuild

Found by an independent test of the admitted limits of rates (model-labelled).

- **Symptom:** One server failed and another's device fell to 5%. Reservations got 1 to 3%, and writers stalled for 14 s.
- **Cause:** The slow server held last copies, so it could not be evicted. It kept the writes of all its groups, and gave the rebuild 3.5% of its speed.
- **Fix:** It departs: each of its groups gets a replacement by a planned move, and it leaves a group only once two other members are complete.
  The rebuild gets a quarter of its device, and reads from it only if no other copy is complete. [QOS-3](QOS-3-overdue-requests-beyond-the-surplus.md) bounds the stall meanwhile.
- **Test:** `SlowQosStall.ADeviceAt5PercentThatHoldsLastCopies`: the stall falls from 14.9 to 7.2 s, the lowest window rises from 5 to 49%, and the eviction
  comes after 37 s instead of over 60. `VoluntaryEviction.ADeparture*` and `SixServers.ADepartingServer*` test the moves and the end of a departure.
- **Cost:** Up to one server's data is copied during the rebuild, which shares its rate with these moves.
- **Compatibility:** The mark is a `down_reason` on a server that is up. An earlier release ignores it and adds the server to its groups again,
  which undoes the moves. With three of six servers at 88abd4d, the eviction followed the rebuild after 32 s, and the data was intact.

## QOS-21 (open)

Reservations still miss until the last copies are rebuilt: 502 of 2,124 windows in that test, which expects this failure. Those groups have no other
server, and their reserved I/O exceeds the device. The script of QOS-2 now shows this bug: 9 to 299 of 678 windows, with stalls of 7.6 to 8.1 s, in three runs.
