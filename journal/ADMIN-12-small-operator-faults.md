# ADMIN-12: a missing event, a directory's mode and early readiness

Found by an independent test of deployment and of the operator's tools (model-labelled).

- **Symptom and cause:** `policy delete` stored no event. The socket directory got its mode only at its creation. An agent reported readiness before its paced exports had started.
- **Fix:** The deletion has a `policy_changed` event, each start adds the mode's bits, and the report is the pacer's next task.
- **Test:** `Admission.StoresAnEventForTheDeletionOfAPolicy`; `agent_ready_before_sockets.py` and `socket_group_access_edit.py`, in `test_deployed_procedures.py`.
- **Cost:** Readiness follows 2 ms later per 8 disks.
