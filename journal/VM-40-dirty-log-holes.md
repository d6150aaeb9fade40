# VM-40: a migrating guest has no I/O after a second restart of the source's agent

Found by an independent test of the host agent (model-labelled). A regression from the fix of VM-34.

- **Symptom:** A guest with memory above 4 GiB completed no read in 40 s and many passes of QEMU, in 3 of 3 runs (C6, B3).
- **Cause:** The first restart marked the whole dirty log. QEMU never clears the bits of address holes, and the second restart waited for a clear log.
- **Fix:** `DirtyLog::mark_next_part` marks only the guest's memory regions.
- **Test:** `LifeCycle.RestartDuringAMigrationMarksNoAddressWithoutMemory` and `guests/second_restart_stalls_migrating_guest.py`.
  The first fails with the fix reverted.
- **Cost:** None. The wait for one pass was [VM-33](VM-33-connection-transfer.md).
