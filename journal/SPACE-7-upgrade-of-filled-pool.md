# SPACE-7: the upgrade of a well-filled 6332a21 pool

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** At 74%, overwrites failed during the rolling restart. Substitute and leftover copies took a server to its capacity, at which
  an agent of 6332a21 refuses every write. At 42%, `finalize` made a pool full: it compared totals, although one machine held a copy of everything.
- **Fix:** Such an agent is told that a server is full only when its home groups fill it, or all copies 104.5% of it. Dropping the leftovers earlier
  would end the repairs from them. `finalize` compares with the data that the limits admit on distinct machines.
- **Test:** `upgrade_of_well_filled_pool.py` in `tests/reproductions`, and `RebuildSpace.ALoneServerOnTheSecondMachineBoundsTheData`.
- **Cost:** Less of the reserve remains for the writes in flight of such an agent.
