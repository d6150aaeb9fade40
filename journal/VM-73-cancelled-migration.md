# VM-73: the refusal of VM-62 hit an intact guest

Found by the test of the change for VM-62, before its release (model-labelled): `guests/repeated_migration_fails_intact_guest.py`.

- **Symptom:** The source's agent stopped during a live migration, which was then cancelled. After the next migration or restore, every request of the guest got `EIO`.
- **Cause:** The holder closes the connection at the cancellation's `SET_FEATURES`, and left the flag of an unread log in the rings.
- **Fix:** It clears that flag if the features no longer have `VHOST_F_LOG_ALL`. It has no cost.
- **Remains, by reading:** The same refusal if the holder has ended too, and the guest is saved or migrated before QEMU has reconnected.

Test: `test_holder_that_answers_a_stop_confirms_the_dirty_log[True]`.
