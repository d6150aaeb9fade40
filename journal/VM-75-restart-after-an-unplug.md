# VM-75: a restart after an unplug revoked an NBD client's write access

Found by the test of the fix of VM-64, which caused it, before its release (model-labelled): `agent/restart_revokes_writer_after_unplug.py`.

- **Symptom:** A vhost-user client left, and the agent ended within 0.5 s. An NBD client that had only read then got `EPERM` for every write.
- **Cause:** The lazily saved state file still named that guest, and the current record did not, which looked like a rollback to 0.2.1.
- **Fix:** A guest that has neither a link nor a connection in the record has left, and is removed from the state.
- **Failed attempt:** Only ignoring it. The agent then recreated the link, and the next restart had the bug (`--second-restart`).
- **Cost:** After a rollback to 0.2.1 and a deletion of the socket directory, the older record counts.

Test: that script, in CI.
