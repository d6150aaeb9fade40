# REPAIR-23: Beyond the room for retained versions, one damaged copy cost a sector

- **Found by:** an independent test of the admitted faults, on processes (model-labelled).
- **Symptom:** 12 MiB of writes in doubt on a device of 32 MiB, a crash, a read of the old data and damage to it: `EIO` for good on 9 to 14 of 48 disks.
- **Cause:** A store admitted every write, and dropped a disk's retained versions when they exceeded their room. [Waiting](retained-versions.md#space) had been rejected because it can deadlock.
- **Fix:** The last part of the room is a reserve for each session's oldest unacknowledged write. Other writes wait. The oldest one's acknowledgment advances the watermark, so nothing deadlocks.
  A request already says whether it is the oldest: its sequence equals its watermark. Hosts and formats are unchanged.
- **Cost:** At the reserve, a disk has one write in flight on that server, and repeats the others up to ten times a second ([REPAIR-26](REPAIR-26-backoff-of-the-oldest-write.md)). That lasts until acknowledgments free room, or a crashed host's disks are attached again.
- **Test:** `HistoryReserve.*`: without the fix, 25 of 48 disks are unreadable. `full_pool_drops_retained_version.py` held in one run, with 4 MiB in doubt and no dropped history.

| Rejected, by reasoning | Why |
| --- | --- |
| Waiting only at the bound itself | The oldest writes then exceed it, and the history is dropped as before. |
| A reserve of half the room on any device | A large trim in doubt would delay the writes of all disks. |
| A fragment's room for each open session | Many idle disks would keep a small device at the reserve for good. |
| Delaying trims for bytes | A trim may free the space for which its disk's oldest write waits ([SPACE-23](SPACE-23-waiting-writes-fill-window.md)). |

## What remains: REPAIR-25

The store still drops a history once the reserve is used up:

- by the oldest writes of more disks than it has fragments for: by calculation about 60 in the test, 240 in 16 MiB, and 900 for each GiB of payload;
- by one trim of over 524,288 extents in one group, or on a small device by trims of very small extents;
- by new data or a rebuild, while a crashed host's versions stay. They do not count as usage.

Letting the oldest write wait too closes all three, and deadlocks: server A is full of writes that B refuses, and B of writes that A refuses. A reserve for the lowest disk id does not help, because a lower
one may arrive later, and a stored write cannot be taken back. A fix must admit a disk's first write in doubt on both servers before either stores it, or count the versions as usage.
`HistoryReserve.HasRoomForTheOldestWriteOfEveryDisk` is the expected failure.
