# STALE-35: the handover window dropped an honest host's log

Found by the test of the fix of [ACCESS-1](ACCESS-1-replay-log-of-a-former-owner.md), which caused it, before its release (model-labelled): `replication/closed_handover_window_drops_honest_log.py`.

- **Symptom:** A host released its disk in order, a server and the manager crashed, and the agent was down for 15 s. During the rebuild the partner crashed, and the first server returned from an image. Reads gave older data.
- **Cause:** One live copy of each group counted as settled, so the window closed during the rebuild. The manager then acknowledged the late log without keeping it.
- **Fix:** The pool is settled only while every group has two live copies.
- **Cost:** A compromised former owner keeps its window during a rebuild and a leave too.

Test: `ReleasedWriteTableTest.StoresALateBatchWhileAGroupHasOneCopy`.
