# RESTORE-52, STALE-34: a clone lacks its farther ancestors

Found by an independent test of restores on a real cluster (model-labelled).

- **Symptom:** An orphan that descended from a never-attached clone read zeros after `orphan recover`, or a layer that it used was released (RESTORE-52).
  Without any restore, a rolled-back server with such a chain took a lost write-zeroes for present, so the origin's data returned (STALE-34).
- **Cause:** A fence transfer sent only the nearest ancestor, whose state was to have the others. A clone without a session had no state. Servers and the manager then kept the first chain that they saw.
- **Fix:** The longer chain wins in `merge_layer_state`. A transfer sends the chain up to an ancestor whose state continues it. Since [RESTORE-45](RESTORE-45-lost-clone.md), every new clone has a state.
- **Cost:** A store of 0.3.0 keeps a short chain until the disk's next session or revocation, or a fence transfer from a server with a longer one.
- **Tests:** `LayerTable.LongerChainOfAncestorsWins`, and the [restore seeds](restore-seeds.md), which also wipe servers.
