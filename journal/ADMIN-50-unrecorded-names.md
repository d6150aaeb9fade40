# ADMIN-50: a restored directory did not revoke an admin that only takes backups

- **Found by:** an independent test of the fixes for restores (model-labelled). Also in 88abd4d.
- **Symptom:** `config generate` exited with 0, and the API accepted the deleted admin's key (X9, X10).
- **Cause:** Only a manager recorded names, at a key's use, and `metadata backup` talks only to etcd.
- **Fix:** `config generate` records its names with `POST /v1/key-owners`, and fails if a manager that has answered does not confirm that.
  A name that only the pool knows needs `--force`: the command cannot tell its deletion from an outdated cluster file, which revoked hook keys that were in use.
- **Test:** `test_older_directory_revokes_clients_that_were_added_later` and `restored_authority_keeps_revoked_key.py --added --admin --backup-only`. Both use `--force` after that refusal.
- **Cost:** One more request in a run that adds a name.
- **Limit:** A name that was added while no manager of this release answered is unknown until it connects to one, or until the next `generate`.

## ADMIN-52: a name that the pool has not recorded

An independent review (model-labelled) showed that this limit breaks X9. In 3 of 3 runs of `restored_authority_keeps_revoked_key.py --added --unrecorded`,
the command exited with 0 and the deleted client's key stayed valid. A current copy revoked it.
Neither the older copy nor the pool knows that name. A fix must refuse every new name while no manager answers, which also blocks edits before a pool's first start,
or refuse every unrecorded name, which locks out later clients after a metadata restore.

**Fix:** the first of these, for clients only. While no manager answers, `config generate` refuses a new client and writes nothing. `--force` accepts it, as it accepts other edits of a pool that does not exist yet.
Nodes are not refused: an outage may need a new manager, and a node is recorded when it starts. A third design, in which the pool refuses unrecorded keys that are older than the last `generate`, was not built.
It depends on clocks, and cannot revoke an admin's access to etcd.

- **Test:** `test_older_directory_keeps_keys_that_were_added_later` has the refusal. The reproduction repeats a refused command once the managers run, and keeps its check.
- **Cost:** Adding a client before the pool's first start needs `--force`.
- **Limit:** An older copy cannot revoke a client that was added with `--force` in an outage, or a node that was added then, until that key connects or `generate` runs again.
