# ADMIN-43: a returning etcd member exited without a message

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** A member that was deleted from the cluster file and added again exited with status 0 at each start.
- **Cause:** `config generate` had removed its identity from etcd, and printed only "Install and start". etcd does not log that exit at the level `error`.
- **Fix:** For a name whose key is revoked, the step asks for an empty directory `etcd`. It does not if the removal is still pending, because the
  quorum may need that data. A member with data that no answering peer lists logs the same remedy.
- **Rejected:** Erasing the data at the start. A peer's list may be outdated, or that of another cluster.
- **Test:** `test_removed_member_that_returns_is_told_to_erase_its_data`, and `deployment/returning_etcd_member_exits_silently.py`.
- **Cost:** None.
