# STALE-31: A write was not at risk while its other server ran

- **Found by:** a test of the replication core on real processes, `host_power_loss_between_crashes_reads_stale.py` and `leader_change_loses_log_of_detached_disk.py` (model-labelled).
- **Symptom:** Server B crashes. Seconds later the host loses power, or the disk is detached and the leader changes. B's partner then crashes, and B starts from a recent image. 5 to 7 of 24 blocks read as older data.
- **Cause:** A write was saved only once both its servers had failed. With one, it stayed in the host's memory for the whole rebuild.
- **Fix:** That of [STALE-30](STALE-30-snapshot-beside-former-member.md). A write is at risk from the failure of one server whose position does not cover it. The replay to the substitute ends that state, usually before the host's next tick.
- **Option that was not built:** only to save such writes. The state file, or etcd, would keep them for the whole rebuild, and snapshots would stay exposed.
- **Cost:** a save of the state file if a failover takes longer than a tick of 250 ms. A disk that is detached in that time leaves a batch in etcd until its next attachment.
- **Tests:** `FormerMemberRollback.*`, `ReplayLogTest.AWriteIsAtRiskOnceOneUnrecordedServerFails`.
