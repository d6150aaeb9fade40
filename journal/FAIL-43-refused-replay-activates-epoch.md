# FAIL-43: A refused replay made groups depend on a server that was cut off

- **Found by:** `FaultAfterEviction.AServerThatIsCutOffFromItsPeersGivesUpItsLastCopies/0` in the simulator, after other fixes had changed its timing.
- **Symptom:** Writes stalled for the remaining 23.8 s of the run, although the two other servers had every acknowledged write.
- **Cause:** A member that had not copied its fences refused a replay, and the host answered each refusal with an open of its session, which was open already.
  One of these reached the server once it was the only member of its groups, and activated its [unused epoch](FAIL-6-last-running-server.md). No merge could then replace it.
- **Fix:** The refusal of an open session's replay carries map epoch 0, which no host of any release answers with an open.
- **Options that failed:** Doing so only while the server has an unused epoch. The open that an earlier refusal had caused still arrived later.
- **Test:** The one that found it.
- **Cost:** Such a refusal no longer tells the host of a newer map. No format change.
