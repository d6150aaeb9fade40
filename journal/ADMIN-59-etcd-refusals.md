# ADMIN-59: etcd's lasting refusals were reported as silence

- **Found by:** a test after public bug reports of etcd (model-labelled). With the alarm `NOSPACE`, the only message was `etcd does not answer`.
- **Cause:** Every caller retries after an error, and none kept its text.
- **Fix:** The etcd client logs each distinct refusal once a minute, for every role. A manager keeps the error of its last failed read or commit, and puts it into `not_leader`.
  The command line prefers a manager's reason to a failed connection to another manager.
- **Rejected:** A table of lasting gRPC codes. The text is right for codes that we do not know, and retrying is right for all of them.
- **Rejected:** Defragmenting and disarming automatically. That blocks a member, and hides whatever filled 8 GiB.
- **Test:** `test_etcd_alarm.py`, which also runs the manual's steps.
- **Limit:** Server failover still waits during the alarm, because it needs a write.
