# VM-23 and VM-24: write-zeroes cost by length, filled pools and stalled reads

Found by independent tests of rates and of the host agent (model-labelled). Regressions from the fix of [VM-11](VM-11-no-hole.md).

- **Symptom:** `qemu-io -c 'write -z'` on an empty thin disk filled the pool and got `ENOSPC`, as did `record_history.py` without a fault. A guest's reads
  waited 16 s during a `BLKZEROOUT` at a limit of 200.
- **Cause:** Zeros with `NO_HOLE`, or without virtio's unmap flag, were written as data. QEMU sets `NO_HOLE` on every write-zeroes unless it has
  `discard=unmap`, and Linux's `BLKZEROOUT` never allows a hole.
- **Fix:** That change is undone, and such zeros allocate nothing, as 88abd4d documented. The reads wait 0.2 s.
- **Test:** `ExportTest.WriteZeroesWithNoHoleWritesNoData`, `LifeCycle.ZerosAndDiscardsWriteNoDataAndHoldUpNoRead`.
- **Cost:** VM-11 is open again.
