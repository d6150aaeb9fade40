# REPAIR-8: Reads failed while their repair was queued

Found by an independent test of the store (model-labelled). Reads got `EIO` after 1.5 s, although a running server had the data.

- **Cause:** A server answered `kCorrupt` before it had asked anyone.
- **Fix:** It answers `kRetryLater` until every other server has answered in vain, and repairs awaited ranges first.
- **Test:** `DelayedRepair.FailsNoRead`
- **Cost:** A read of a lost sector waits while any server does not answer its member.
