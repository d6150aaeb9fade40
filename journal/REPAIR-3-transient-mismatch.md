# REPAIR-3: A transient checksum mismatch destroyed a last copy

Found by an independent test of the store (model-labelled). One wrong read during a rebuild gave `EIO` for good.

- **Cause:** The first mismatch wrote a lost marker over the block's location.
- **Fix:** A mismatch is treated like a media error: the entry stays.
- **Test:** `ChecksumMismatchTest`
- **Cost:** After a restart, a server knows of its corrupt block only at the next read or scrub.
