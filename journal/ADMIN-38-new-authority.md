# ADMIN-38: a new authority stops etcd

Found by an independent test of the operator's tools (model-labelled). A regression from [ADMIN-34](ADMIN-34-rollback-of-revocations.md).

- **Symptom and cause:** A running member took the new authority's empty `etcd.crl` for an outdated one, overwrote it with the old authority's list, and could not start again.
- **Fix:** It writes only a list that the installed authority verifies.
- **Test:** `new_authority_stops_etcd.py`, in `test_deployed_procedures.py`.
- **Cost:** None. The member logs a warning between the installation and its restart.
