# MOVE-18: a migrating disk waits twice for its limit (open)

Found by the simulator (model-labelled). No fix was built.

- **Symptom:** Requests of a limited disk were pending for 10.4 to 11.6 s after healing, in seeds 2001928, 2005902, 2008693, 2014731, 2020139 and 2022786 at commit 9903099.
- **Cause:** An owner whose predecessor has not released the disk holds its replies for up to 6 s. It is told to stand by, and gets the disk back while its old session still drains.
  The drain lasts as long as the wait. Only then does `AttachedDisk::handle_drained` open the next session, which has no release either, and waits again.
- **Related:** In seed 2015630 (10.0 s), a session opened 2.7 s after healing, and its drain took another 6 s.
- **Possible fix:** Start the next session's fence, and with it the wait, beside the drain.
- **Test:** `MigrationFault.AnAbortDuringTheWaitOfALimitAddsNoSecondWait` is an expected failure.
