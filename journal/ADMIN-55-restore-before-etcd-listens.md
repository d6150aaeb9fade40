# ADMIN-55: a restore fails before etcd listens

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** `execute_etcd_member` sends `READY=1` before etcd runs, and `metadata restore` tried each member once. It failed with a refused connection or HTTP status 503.
- **Fix:** The restore repeats its first read for 30 s.
- **Test:** `etcd_ready_before_listening.py --late` in `test_deployed_procedures.py`, which fails without the fix.
- **Cost:** Without etcd, a restore reports its error 30 s later.
- **Still open:** The unit is started before the member listens (O2), which `--listen` shows. A member without data may need its peers before etcd can run,
  so a later `READY=1` would block a start of one member after another. No change was tried.
