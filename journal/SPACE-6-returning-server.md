# SPACE-6: a returning server looked empty

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** A rolling restart gave `ENOSPC` below the data limit. A server that was down, or had not yet learned its groups' sizes,
  reported no need, so its peers gave it more groups.
- **Fix:** A server's need includes all its home groups. A server that is still copying counts with at least the mean size for each group.
- **Test:** `Space.AReturningServerGetsNoFurtherGroups`.
- **Cost:** With very uneven groups, a move to a server may wait until it has finished copying.
