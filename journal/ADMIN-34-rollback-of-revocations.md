# ADMIN-34: a rollback lets revoked keys into etcd

Found by an independent test of the operator's tools (model-labelled). A regression from [ADMIN-5](ADMIN-5-revoked-keys-in-etcd.md).

- **Symptom and cause:** A revoked admin wrote to etcd after a rollback. 88abd4d reads only the installed `etcd.crl`, which no step updated any more.
- **Fix:** A member writes a longer list to that file too, and logs it if it cannot. The systemd unit makes that one file writable, which was not run under systemd.
- **Test:** `test_etcd_members_with_their_own_files_refuse_revoked_keys`; `rollback_accepts_revoked_key.py`.
- **Limit:** The write is in place, because the directory is root's. A member that was down, or that crashes during the write, needs its current files before a rollback.
