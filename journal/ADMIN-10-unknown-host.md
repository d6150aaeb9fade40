# ADMIN-10: finalize beside an unknown host

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** `upgrade finalize` passed while an added host of an old release was down. The leader took the hosts from its own, older file.
- **Fix:** The command compares the leader's nodes with the cluster file beside its `client.toml`. The steps for a new host renew the managers' files.
  A list of hosts in etcd would not do: only a manager of the old release may have seen the host.
- **Remaining:** With a copy of a client's directory or through the API, the check relies on the managers' files alone.
- **Test:** `finalize_with_added_host_down.py`, in `test_deployed_procedures.py`.
- **Cost:** None known.
