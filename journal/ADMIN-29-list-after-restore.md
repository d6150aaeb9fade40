# ADMIN-29: an etcd member that missed a restore accepts revoked keys

Found by an independent test of the operator's tools (model-labelled). A regression from [ADMIN-5](ADMIN-5-revoked-keys-in-etcd.md).

- **Symptom and cause:** A revoked admin wrote through a member that was down during the revocation and a later restore. The published list is in no backup.
- **Fix:** A member publishes its own list if that extends the published one. A late write of a shorter list is repaired in the same way.
- **Test:** `late_etcd_member_accepts_revoked_key.py` in `test_deployed_procedures.py`.
- **Cost:** None known.
