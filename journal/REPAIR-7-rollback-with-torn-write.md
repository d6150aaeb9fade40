# REPAIR-7: a rollback to d64d0fd lost the sector of a torn write

Found by an independent test of the store (model-labelled).

- **Symptom and cause:** Reads gave `EIO`. Recovery had stored the write as a torn extent, which that release takes for a lost one.
- **Fix:** With the [sync mark](REPAIR-5-damaged-last-commit.md), recovery discards a torn commit, and stores no torn extent.
- **Test:** `LastCommitTest.ATornCommitIsDiscardedForGood`, `release_rollback_loses_torn_sector.py`. The script imitated the tear after the
  write had completed, so it now also returns the sync mark to its earlier contents.
- **Cost:** That of the sync mark.
