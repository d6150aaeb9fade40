# REPAIR-12: a write that was torn on every server of a merge

Found by an independent test of the core (model-labelled).

- **Symptom:** The acknowledged write before it was lost. In the simulator, reads returned an older one.
- **Cause:** The base had the same version as its source, so it copied nothing and was promoted. It then undid the write with its own retained
  version, which was older than a write that it had missed.
- **Fix:** With the [sync mark](REPAIR-5-damaged-last-commit.md), both servers discard the commit. For commits of 88abd4d, a member resolves a
  torn write that its source has too, before its promotion.
- **Test:** `TornMergeCommit`, for both kinds of commit, with the former member up, late and wiped.
- **Cost:** With commits of 88abd4d, the promotion waits for the former member.
