# STALE-28: A host without a state file and a manager lost its replay log

- **Found by:** a review of [STALE-27](STALE-27-stored-log-without-a-manager.md); shown on real processes by `rollback_loses_write_for_good.py --variant stale-28` (model-labelled).
- **Symptom:** Both servers of a write crash. The host can neither save its state file nor reach a manager, and loses power 8 s later. After a rollback of one server, the write was lost for good.
- **Cause:** A host sent its log only to a manager, although other servers ran.
- **Fix:** It sends the unsaved writes in a ping to the servers that it reaches, in turn. A server accepts them from the disk's present owner, within the manager's limits, and stores them under the manager's key.
  It retries while etcd is down. The servers' caches pass the batch on as before. While a disk's host is disconnected, and shortly afterwards, the leader lists the keys every 5 s. It takes over those that it does not know, so that they are deleted after their replay.
- **Option that was not built:** the server keeps the batch only in its memory. The next session may read a group before that server has answered its open.
- **Cost:** no etcd request in a healthy pool. A server of 0.3.0 ignores the new field, and a leader of 0.3.0 deletes such a batch only after the next election.
- **Tests:** `HostWithoutAManager.*`.
