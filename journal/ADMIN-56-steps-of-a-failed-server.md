# ADMIN-56: the steps for a failed server's new address wait for that server

A lead of an independent test (model-labelled).

- **Symptom and cause:** The steps assumed that every server runs, so `flowdisk wait` preceded the server's start and never returned.
- **Fix:** `config generate` takes the nodes that are down from the pool, and prints their steps before the first wait. Such a server's device is replaced only once its groups are available elsewhere.
- **Test:** `ClusterEdits.MoveADownServerBeforeTheFirstWait`, and `returning_server_steps.py` in `test_deployed_procedures.py`, which fails without the fix.
- **Cost:** The order reflects the pool at the time of the command. If no manager answers, only reissued nodes count as down.
