# SPACE-8: small overwrites stall a full pool (open in format 1)

Found by an independent test of the admitted stalls (model-labelled). Format 2 [charges the index at the allocation](index-space-at-allocation.md), which fixes it.

- **Symptom and cause:** Overwrites of 512 B in a full pool stall all disks. Each extent costs 168 bytes, up to 33% of its data, and the reserve is 11%.
  The same holds for a server whose memory is its limit, which was listed as SPACE-18.
- **Partial fix:** An overwrite that adds neither data nor an extent passes up to 111.5%.
- **Test:** `SlowSmallOverwrites.*` and `SlowFullIndex.*` have the expected failures. The latter checks for the stall before its trim, which frees index entries and can end it.
- **Rejected:** A larger reserve: extents of 512 B at the capacity need 106% of the device's payload. Coalescing on the servers changes the versions that merges and repairs compare.
  A coalesced block would also hide a write that an undetected rollback has lost, as the padding did. Charging each sector its extent at the allocation takes a quarter of the capacity (S2).

## Undone: padding

In commits 473085b and 4b20773, the host padded its overwrites in a full group to 4 KiB boundaries with the adjacent data. That ended the stall, except in degraded groups
and at the memory limit. But after an [undetected rollback](../docs/protocol.md#rolled-back-stores), which is outside the fault model, it lost acknowledged writes that the partner otherwise restores:

1. The image is copied to a substitute, so the group has two complete copies. The padding reads old data, and stores it under a new version.
   A simulator build that padded in every pool lost data in at least 7 of 3,000 seeds, each after such an image. Those 7 passed when groups with `needs_tombstones` got no padding.
2. A padded write is in doubt in the image. The next session rewrites all of its 4 KiB from the image, over a later write to an adjacent sector.
   The padding precedes the rollback, so no condition on the host prevents this.

`OverwriteInFullPool.KeepsAnAdjacentWriteThatThePartnerRestores` shows the second case. It fails with the padding, also with that condition, and passes without it.
