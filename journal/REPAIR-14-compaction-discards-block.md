# REPAIR-14: compaction discarded unreadable blocks

Found by an independent test of the core (model-labelled).

- **Symptom:** In a full store, blocks that were only transiently unreadable gave `EIO` for good.
- **Cause:** The log needs whole free segments. When every victim had an unreadable block, compaction replaced those blocks with lost markers.
- **Fix:** It never does. When writes wait and there is no victim, it empties an intact segment into the free pages of damaged ones, or
  moves the intact blocks out of a fragmented damaged one. A write that replaces an unreadable block may use part of the reserve, and a checkpoint then releases even a short log.
- **Test:** `DamagedFullStoreTest` (1 GB of device writes at 85% of the capacity, and 35 GB with checkpoints alone), `ExhaustedLogTest`, `UnreadableBlockTest`
- **Cost:** If nearly every segment has a block that no server can supply, other writes wait until those sectors are readable or written again.
  Status names their disks.
