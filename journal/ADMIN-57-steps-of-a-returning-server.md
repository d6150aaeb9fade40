# ADMIN-57: the steps fail for a server that is added again

A lead of an independent test (model-labelled).

- **Symptom and cause:** The steps treated it as new. A removed server never joined with its old store. For one that `--force` had deleted from the file only, `server add` failed.
- **Fix:** A step erases the device, only if the server's key was revoked and the pool no longer lists it. A server that the pool lists keeps its store and gets `server update`.
- **Test:** `ClusterEdits.EraseAReturningServerOnlyIfThePoolHasRemovedIt`, and `returning_server_steps.py` with `--removed` and `--forced`, which fail without the fix.
- **Cost:** None known. If no manager answers, no step erases anything.
