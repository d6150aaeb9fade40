# ADMIN-14: printed steps without hooks and clients

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** After the steps for a new manager or `api_address`, a hook found no leader, and status called a running manager down.
  No step covered a `client.toml`, or the other managers' copy of an `api_address`.
- **Fix:** A step names every hook and client whose file changes, also for etcd's addresses and `socket_directory`. A new `api_address` restarts all managers.
- **Test:** `ClusterEdits.NameTheHooksAndClientsWhoseFilesChange`.
- **Cost:** None known.
