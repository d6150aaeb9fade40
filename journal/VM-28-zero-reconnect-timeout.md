# VM-28: the hook accepts a reconnect timeout of 0

Found by a review of the code (model-labelled).

- **Symptom and cause:** The hook checked only `enabled`. QEMU's `reconnect=0` disables the reconnection, so the disk would stop at the agent's next restart. That stop was not run.
- **Fix:** The hook refuses the timeout 0 too.
- **Test:** `test_hook_names_the_fault_of_a_domain`.
- **Cost:** Such a domain needs a new definition before its next start, migration or restore.
