# SPACE-34: A server with less memory made the pool full

- **Found by:** an independent test of the store (model-labelled).
- **Symptom:** New data got `ENOSPC` while three of four servers were under 20%, and the fourth one's groups moved without end. A regression from [SPACE-3](SPACE-3-index-memory.md).
- **Cause:** Each server reports its index's share as used bytes, so the unit differs between servers. The balancer compared the mean of these with its own
  capacity, and took its groups back. The data limit, `CAN STOP`, the drain's check, voluntary evictions and the separation of copies mixed the units too.
- **Fix:** All of them convert to stored bytes with `compute_capacity_factors`, from the pool's index bytes per stored byte.
- **Test:** `SlowUnevenMemory.GroupsStayOnTheServersWithMoreMemory`. `AFullPoolRebuildsOnTheServerWithLessMemory` also passes without the fix: it checks that the moves keep the rebuild reserve.
- **Cost:** Three optional fields in a heartbeat's reply, and one in a report. The free space of a pool with unequal memory depends on its mean extent size.
  A server whose limit depends on a peer with less memory causes a purge only after 10 minutes, because unmerged tombstones lower that limit for a while.
- **The script's `bad_alloc`:** Before the fix, the limited server also crashed. The script allows it 95 MiB, of which it has taken 55 MiB with an empty index.
  Its `VmData` was 78 MiB at the last sample before the crash. Moves raised that of the unlimited servers from 71 to as much as 92 MiB. Without moves, 256 MiB of the same
  writes took 69 to 71 MiB, against 78 to 80 MiB in 88abd4d, so the use has not grown. The buffers of copies do not shrink with the limit, and a server that is this close to its limit can still crash.
