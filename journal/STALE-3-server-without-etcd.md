# STALE-3: A server without etcd hid every rollback

- **Found by:** an independent test of recovery (model-labelled).
- **Symptom:** No rollback was detected while the lowest server lacked etcd.
- **Cause:** Only that server recorded positions.
- **Fix:** Each server records its own, and those of peers whose record is overdue.
- **Test:** `StaleStore.PeersRecordThePositionOfAServerWithoutEtcd`.
- **Cost and limits:** Such a server's record lags by up to 1.5 s.
