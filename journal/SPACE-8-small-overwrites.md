# SPACE-8: small overwrites stall a full pool (partly fixed)

Found by an independent test of the admitted stalls (model-labelled).

- **Symptom and cause:** Overwrites of 512 B in a full pool stalled all disks. Each extent costs 168 bytes, up to 33% of its data, and the reserve is 11%.
- **Fix:** An overwrite that adds neither data nor an extent passes up to 111.5%, which only trims can exceed. One that splits an extent still waits at 111%, until a trim or a purge.
- **Not attempted:** A larger reserve cannot cover it: extents of 512 B at the capacity need 106% of the device's payload. Charging that at allocation takes a quarter
  of the capacity from existing pools. Coalescing extents changes the versions that merges and repairs compare.
- **Test:** `SlowFullIndex.*` for the fixed part. `small_overwrites_stall_full_pool.py` in `tests/reproductions` still fails.
- **Cost:** None known.
