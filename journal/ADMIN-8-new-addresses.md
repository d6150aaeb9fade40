# ADMIN-8: steps for new addresses

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** All restarts came before the first `server update`, so two servers were unreachable at once. New client addresses for all
  etcd members were accepted.
- **Fix:** Each moved server is stopped, updated and started in turn. A majority of the members and one manager must keep their addresses.
- **Test:** `ClusterEdits.*`, `test_procedure_works[deployment/change_server_addresses_as_printed.py]`.
- **Cost:** The only manager or member can change its address only with `--force`, or after another is added.
