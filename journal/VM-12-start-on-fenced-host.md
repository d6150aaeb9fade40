# VM-12: a start hung on a rebooted, fenced host

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** `virsh start` did not return. The agent listed a restored export as usable before the servers had answered, and then ended
  it.
- **Fix:** The hook waits up to 30 s for that answer, and then needs a manager.
- **Test:** `test_start_on_a_rebooted_fenced_host_is_refused`.
- **Cost:** While neither the servers nor a manager answer, a start after an agent's restart fails.
