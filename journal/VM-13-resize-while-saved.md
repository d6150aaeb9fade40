# VM-13: a resize does not reach a saved guest (open)

Found by an independent test of guests (model-labelled).

- **Symptom:** A guest that was saved, or paused and then migrated, during a resize keeps its old size.
- **Cause:** The new QEMU reads the new size when it creates the device. `vhost_user_blk_handle_config_change` of 7.2.22 interrupts the guest only if
  the size differs from that copy, so a further announcement has no effect. A back end has no other way to that interrupt.
- **Partial fix:** From QEMU 9.0 on, that function has no such comparison. The agent now announces the size when a connection's first start of a ring has a base other than 0.
  `LifeCycle.SizeIsAnnouncedToAGuestThatAnotherFrontEndHasRun` fails without that. The effect on the guest follows from QEMU's source; no such QEMU was run.
- **Rejected:** Announcing a false size and then the true one raises the interrupt, but the guest runs in between and can read the false one, at every
  migration. These conclusions come from QEMU's source; neither variant was built.
- **Fix to try:** Store in the catalog the size that a running guest was last told. At a new QEMU's first start of a used ring, announce that size and
  then the present one. It was not built, because an outdated record would shrink the disk of a running guest, which is worse than a late resize.
- **Test:** `tests/reproductions/guests/resize_of_saved_guest_is_lost.py`, which is expected to fail.
