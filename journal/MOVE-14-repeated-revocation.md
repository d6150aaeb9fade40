# MOVE-14: a change of the leading manager fails a running VM's writes

Found by a review of the code (model-labelled), and on a running pool as [MOVE-17](MOVE-17-older-leader.md). A regression from [MOVE-1](MOVE-1-source-overwrites.md).

- **Symptom:** A migration was aborted after its destination had written. A manager of 88abd4d led later, and then a new one. The VM's queued write got `EPERM`.
- **Cause:** The agent revokes its queued writes when `writer_export_generation` rises. The old manager omits it, so it fell to 0 and rose again.
- **Fix:** The agent stores the highest value.
- **Test:** `HostAgentTest.OlderManagerRepeatsNoRevocationOfAnAbortedMigration`.
- **Limit:** An agent that loses its state file while the old manager leads forgets the value.
