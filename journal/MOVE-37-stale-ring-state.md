# MOVE-37: an agent of 0.3.0 kept the flag of complete marks

Found by the test of the fix of [MOVE-30](MOVE-30-start-marks.md), before its release (model-labelled): `clients/old_agent_keeps_flag_of_complete_marks.py`.

- **Symptom:** A guest ran on a new agent, then on one of 0.3.0, and migrated to a new one with unanswered writes. An acknowledged write was lost, as in MOVE-30.
- **Cause:** The flag counted until the ring's used index moved. In a queue that had completed nothing under 0.3.0 it was still valid, so the writes that 0.3.0 had started without marks counted as unstarted.
- **Fix:** The state now has the bit of a completion, with an index that no completion has. 0.2.1 and 0.3.0 clear such flags when they start a ring. It has no cost.

Test: `StartMarks.AreInferredFromTheRingsOfAnOlderSource`, whose model of 0.3.0 had cleared the flags in any case.
