# ADMIN-30 and ADMIN-31: printed steps that cannot finish

Found by an independent test of the operator's tools (model-labelled).

- **Symptom and cause:** A leader that restarted at a new address led again, and no node reached it (ADMIN-30). `flowdisk wait` awaited a new host that a later step started (ADMIN-31).
- **Fix:** The steps first stop a moved manager and wait for another leader. New coordinators and hosts start before the first step that waits.
- **Test:** `ClusterEdits.StartEveryAwaitedNodeBeforeTheFirstWaitAndAMovedManagerAsAFollower`; `printed_steps_cannot_finish.py`.
- **Limit:** If the leader fails during the remaining steps, the moved manager can still take over.
