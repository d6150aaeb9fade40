# REPAIR-17: The documented repair of a log's end lacked a step

- **Found by:** a review of the fixes (model-labelled), and then shown in the simulator only.
- **Symptom:** After the operator had zeroed an unreadable last commit on both partners, the second one was refused, and reads waited.
- **Cause:** Since [STALE-1](STALE-1-recent-image-passes.md), etcd has recorded that commit. The refusal is right, because an acknowledged write is missing.
- **Fix:** The procedure ends with `server abandon --accept-data-loss` for the refused server. The other one keeps every earlier write. No code changed.
- **Test:** `DamagedLog.AnUnreadableLastCommitOnBothPartnersCostsOnlyThatCommit`.
- **Cost:** One server is rebuilt.
