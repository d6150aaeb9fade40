# ADMIN-40: the step of a reissued etcd member comes last

Found by an independent test of the operator's tools (model-labelled). A regression from [ADMIN-28](ADMIN-28-revoked-etcd-member.md).

- **Symptom and cause:** With `--reissue` of a member and an edit, the member was removed at once, but its step followed steps that wait for it.
- **Fix:** In that case the edit's steps are printed last, also after a failure.
- **Test:** `reissued_etcd_member_rejoins_last.py`, in `test_deployed_procedures.py`.
- **Cost:** A command of that kind that is killed while it waits for etcd prints no steps of the edit.
