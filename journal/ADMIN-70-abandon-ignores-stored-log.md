# ADMIN-70: `server abandon` destroyed the only copy of a detached disk's writes

- **Found by:** a lead of the recorded histories; shown on real processes by `abandon_ignores_stored_replay_log.py` (model-labelled).
- **Symptom:** Both servers of a write crash, the disk is detached, and one server starts from an image without the write. `server abandon` and `server remove` of the other succeeded without `--accept-data-loss`. At the next attachment, 10 or 11 of 64 blocks gave `EIO` for good.
- **Cause:** The commands knew only of lost markers, which exist only after a replay. Nothing replays the log of a detached disk.
- **Fix:** They refuse while the manager holds a write at risk in a group for which the server is uncompared. An attachment of that disk replays the log, after which the markers decide as before.
- **Option that was not built:** a server replays the stored log, as it does for a seal. That is a new background session, with its own attach epochs.
- **Cost:** the refusal also occurs without a rollback, until the disk has been attached once.
- **A log on a host that is down** caused no refusal at first. Since [STALE-37](STALE-37-late-replay-log.md), a log is in etcd or on the host of the disk's record, so the commands refuse in the same state of the map while such a host is not connected.
  After a plain power loss from which a server and a host do not return, the operator therefore first attaches that host's disks elsewhere by force, which gives up their logs (D4), or accepts the loss.
- **Tests:** `StoredLogOfDetachedDisk.*`, `ReplayTransfer.*Abandon*` and `DetachedLog.KeepsThePartnerFromBeingAbandoned`.
