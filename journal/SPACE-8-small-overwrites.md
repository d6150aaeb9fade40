# SPACE-8: small overwrites stalled a full pool

Found by an independent test of the admitted stalls (model-labelled).

- **Symptom and cause:** Overwrites of 512 B in a full pool stalled all disks. Each extent costs 168 bytes, up to 33% of its data, and the reserve is 11%.
- **Fix:** An overwrite that adds neither data nor an extent passes up to 111.5%. While a group refuses new data, the host pads its overwrites to 4 KiB boundaries
  with the adjacent data, so an extent costs 4%.
- **Test:** `SlowSmallOverwrites.*`, `Space.Padd*`, `SlowFullIndex.*`.
- **Cost:** In a full pool, an unaligned overwrite needs up to two small reads, which no reservation counts. The disk's later writes to that group wait for them.
  A stale read from an undetected old image, which is outside the fault model, could become permanent for the adjacent sectors.
- **Rejected:** A larger reserve: extents of 512 B at the capacity need 106% of the device's payload. Coalescing on the servers changes the versions that merges and repairs compare.

## Safety of the padding

The session is the disk's only writer, and a padded write ends with it. The group's later writes wait during the reads, and those in flight are copied over the result in sequence order.
The write stays unpadded if the adjacent contents are uncertain: in doubt, unreadable, in a group that has changed or has one complete copy, or in a write that a later one has overtaken.

The first version missed the last case, and restored overwritten data. A simulator build that padded in every pool, full or not, showed that in 1 of 1,000 seeds.

## Still open: SPACE-18

Extents of 4 KiB still take twice the index memory of those of 8 KiB, and nothing is padded in a degraded group or by an older host. A server can reach 111% in those cases.
`SlowFullIndex.*` has the expected failure.
