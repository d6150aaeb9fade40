# VM-11: zeros with NO_HOLE freed their range

Found by an independent test of admitted stalls (model-labelled).

- **Symptom and cause:** Later writes to the range got `ENOSPC`. The flag was accepted and ignored, as was a missing unmap flag in virtio.
- **Fix:** Both front ends pass such a request on as writes of 256 KiB of zeros, one at a time. `FAST_ZERO` with it gives `ENOTSUP`.
- **Test:** `ExportTest.WritesZerosWithoutAHoleAsDataUntilTheConnectionCloses`, `LifeCycle.ZerosWithoutUnmapAreWrittenAndDiscardsHoldUpNoRead`.
- **Cost:** Such zeros take space, and cost units and bandwidth by their length. A store has no other way to reserve a range.
