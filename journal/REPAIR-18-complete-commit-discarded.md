# REPAIR-18: Recovery discarded a complete commit, and returned to overwritten blocks

- **Found by:** an independent reading (model-labelled), and then shown on the simulated device only. The fix of [REPAIR-5](REPAIR-5-damaged-last-commit.md) caused it.
- **Symptom:** After a power loss of a nearly full store, an acknowledged block had neither its data nor that of the pending write.
- **Cause:** A commit is written beside its predecessor's sync mark, and may reuse the pages that the predecessor has freed. A confirmation restates
  an old block's entry, and the same commit may free that block. If the power loss kept the next commit's blocks, but neither its header nor the mark,
  recovery took the restated block for a torn one. It discarded the commit, and so referred to every page that this had freed.
- **Fix:** Recovery checks no block that the index has before the last commit. That also covers the retained entries that a checkpoint restates.
- **Test:** `LastCommitTest.ACommitIsKeptIfItsSuccessorOverwritesABlockThatItConfirmed`. `CrashModelTest` never calls `confirm_writes`.
- **Cost:** None.
