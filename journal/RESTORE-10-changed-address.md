# RESTORE-10: A restore missed a server with a new address

- **Found by:** an independent test of the operator's tools (model-labelled).
- **Symptom:** The restore reported that a running server must run.
- **Cause:** It asked each server once, at the address known by then.
- **Fix:** It repeats with the newest map's addresses. `--server-address` covers the change of all addresses.
- **Test:** `test_restore_finds_servers_at_new_addresses`.
- **Cost:** None known.
