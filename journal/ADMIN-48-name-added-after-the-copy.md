# ADMIN-48: a restored directory does not revoke a client that was added after it

Found by an independent test of the latest fixes (model-labelled). Also in 88abd4d.

- **Symptom:** `config generate` exited with 0, and the deleted client still used the API (X9).
- **Cause:** The command knew only the names of its own registry, saw nothing to revoke, and did not ask the pool. The pool recorded no first key either.
- **Fix:** The list in etcd also has the names that have used a key. Every run after the first merges them and the minimums into the registry,
  before it looks for deleted names. That includes a name that the lost copy had brought back or reissued. The registry remembers each key whose serial number for etcd
  it lacks, so the error about etcd also comes at a later revocation or a retry.
- **Rejected:** A minimum of 0 for each name. Nodes of 88abd4d drop such entries, and would rewrite the list every second.
- **Test:** `test_older_directory_revokes_clients_that_were_added_later` and `restored_authority_keeps_revoked_key.py --added`.
- **Cost:** Without a manager, each run waits 2 s, or 15 s if connections time out.
  There are two optional fields and one API path more.
- **Limit:** See [ADMIN-50](ADMIN-50-unrecorded-names.md). A name is unknown again after a metadata restore from before that, if all
  managers, servers and coordinators have restarted too. Its next use records it, and the next `generate` revokes it.
