# RESTORE-52: a recovered clone lacks its farther ancestors

Found by an independent test of restores on a real cluster (model-labelled).

- **Symptom:** An orphan that descended from a never-attached clone read zeros after `orphan recover`, or a layer that it used was released.
- **Cause:** A fence transfer sent only the nearest ancestor, whose state was to have the others. A clone without a session had no state. Servers and the manager then kept the first chain that they saw.
- **Fix:** The longer chain wins in `merge_layer_state`. A transfer sends the chain up to an ancestor whose state continues it. Since [RESTORE-45](RESTORE-45-lost-clone.md), every new clone has a state.
- **Cost:** None known.
- **Tests:** `LayerTable.LongerChainOfAncestorsWins`, and the [restore seeds](restore-seeds.md), which also wipe servers.
