# BACKUP-1: a failed import purges another disk of the same name

Found by an independent test of snapshots and backups on a real cluster (model-labelled).

- **Symptom:** An import waited for a crashed agent. The operator deleted its disk, imported again and started the VM. The first command then failed, detached the new disk by force and purged it.
- **Cause:** The import addressed its disk by name, and never compared the id that the creation had returned. Its attachment and an export's detachment did the same.
  The manager also looked up an attachment's reply by name, up to 20 s after the commit.
- **Fix:** Attachment, detachment and deletion take `expected_id`, which the planner compares. The reply to an attachment uses the committed id.
- **Rejected:** A `GET` before each request leaves a race. It remains only as the fallback for a manager of 0.3.0, which refuses unknown fields and query parameters.
- **Cost:** One optional field of the API.
- **Tests:** `ExpectedId.*` and `test_import_identity.py`.
