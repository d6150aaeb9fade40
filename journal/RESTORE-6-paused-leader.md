# RESTORE-6: A paused leader took over the restored etcd

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** A disk created after the restore vanished.
- **Cause:** Transactions compared only the leader key's revision, which a new etcd repeats.
- **Fix:** They compare its value too. [The servers' map changes](STALE-map-revision-repeats.md) had the same fault.
- **Test:** `RestoreSafety.PausedLeaderDoesNotWriteAtTheSameRevisionOfANewEtcd`.
- **Cost:** One more comparison per transaction.
