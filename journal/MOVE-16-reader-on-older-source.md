# MOVE-16: a reader hangs on a migration's source that runs 88abd4d

Found by an independent test of mixed releases (model-labelled). A regression from [MOVE-1](MOVE-1-source-overwrites.md). It is open.

- **Symptom:** After the destination's first write, a read on the source got no reply in 30 s, in 2 of 2 runs. The documented order of the upgrade passes through this state.
- **Cause:** `MigrationArbiter::can_grant` drops every ownership request of such a source. Its request names only the disk, so a backup's read looks like a stopped QEMU's write.
- **Mitigation:** The changelog has an upgrade step. Once the reader has ended, `disk detach` succeeds without force (one run).
- **Test:** `agent/mixed_releases_break_migration.py`, an expected failure.

The first option was built, and run once. The reader then succeeded, but a write on that source replaced the destination's acknowledged one.
Without it, that write waited and the data stayed. The others fail by a reading of 88abd4d's agent, and were not built.

| Option | Why it fails |
| --- | --- |
| grant the request | MOVE-1 returns, which loses data. |
| a token with which the servers allow only reads | The agent keeps a session's token, and closes its clients for a new epoch unless it stands by first. So an aborted migration would leave its VM without writes. Servers of 88abd4d would refuse the token. |
| refuse the migration while the source has a reader | The agent reports only the number of its clients, and a backup can start later. |
| end the source's export at such a request | The backup fails instead of waiting, and an aborted migration would leave its VM without a disk. |
