# ACCESS-1: A host that had lost a disk could still erase it

- **Found by:** a test of the guards on real processes, `former_owner_erases_disk_with_replay_log.py` (model-labelled).
- **Symptom:** 12 s after a forced attachment, the former host's key sent invented trims as its replay log. The new owner replayed them, and all 48 blocks read as zeros.
- **Cause:** The manager accepted a log from `previous_host` for as long as the record named it. A rollback copies that field to its successor, which the host never had.
- **Fix:** `HandoverWindow` opens when a host loses a disk, and closes once the pool has been settled for 5 to 10 s. By then a host that reaches the manager has sent its log, and has nothing to add.
  One etcd key has the revision up to which the windows are closed, so that a new leader does not open them again. `disk recover` now keeps `previous_host`: without it, a late log of an honest host was dropped.
- **Second fix:** A `RELEASED` status follows the host's whole log, so the leader takes no record from that host afterwards. A later batch can only mark the earlier ones as at risk, which keeps them in etcd.
  That became possible with [STALE-37](STALE-37-late-replay-log.md): the log no longer depends on its repetition. A host whose log has exceeded its limit in the manager keeps its window.
- **Tests:** `ReleasedWriteTableTest.Stores*`, `ConfirmedRelease.*` and `DetachedLog.StaysInEtcdOnceItIsAtRisk`.

## Options

Only the last was built at first.

| Option | Why not |
| --- | --- |
| A member ignores a write that its process cannot have missed. | The sender chooses the record's session and group epoch, so it names a time before the server's last restart. A substitute has no history at all. |
| A former owner's record counts only if some member has that version. | With the partner down or wiped, an honest record is dropped, and a read is stale instead of waiting. |
| No log after the confirmed release, or once the next owner serves. | An honest host repeats its log to each leader. A detached disk has no next owner. |
| A field of the disk's record closes the window. | A second write of the record for each detachment, and one for every disk at the upgrade. |
| **A window in the leader's memory, and one revision in etcd** | |

## What remains

A log has no proof. A compromised former owner that has not confirmed its release to the present leader can therefore erase the disk while its window is open: for 5 to 10 s, and for as long as a group is degraded or unchecked, or a server cannot write to etcd.
A new leader also opens the windows of the records that changed in the last 10 s of its predecessor, and of all records at the first election after the upgrade or a metadata restore.
A proof needs servers that sign their acknowledgements. A refusal of every unconfirmed host's log would be within D4, but would turn reads that now wait into stale ones.
`ReleasedWriteTableTest.StoresNoBatchOfAHostThatHasBeenFenced` is the expected failure.

## Cost

At most one etcd write in 5 s, while disks with a previous host change. The log of a host that stays silent beyond its window is dropped, which D4 allows only if it was silent when it lost the disk. So the window [must stay open](STALE-35-closed-handover-window.md) while a rollback can still matter.
