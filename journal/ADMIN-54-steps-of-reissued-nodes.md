# ADMIN-54: the steps wait for a reissued node

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** The pool refuses a reissued node at once, but the steps came only from the two cluster files, so `flowdisk wait` preceded its restart.
- **Fix:** `list_edit_steps` takes `NodeStates`, and restarts these nodes before the first wait. It also names the directories of reissued hooks and clients.
- **Test:** `ClusterEdits.RestartReissuedNodesBeforeTheFirstWait`, and `reissued_node_restarts_last.py` in `test_deployed_procedures.py`, which fails without the fix.
- **Cost:** None known.
