# ADMIN-4: a hook key took any disk

Found by an independent test of the documented limits (model-labelled).

- **Symptom and cause:** One host's hook key attached, read and overwrote a disk that was detached or in use elsewhere. The manager checked only the destination.
- **Fix:** The disk's record holds the UUID of its last domain. A hook needs that UUID, unless the disk is blank or on its host, or was there last.
- **Remaining:** A host that once had the domain knows the UUID: see [ADMIN-24](ADMIN-24-former-host.md).
  The first hook to ask gets a blank disk.
- **Test:** `test_hook_credential_needs_the_domain_of_a_used_disk` and `test_domain_without_a_record_migrates_where_an_admin_has_attached` in `tests/e2e/test_libvirt.py`.
- **Cost:** A domain without a record, or with another UUID, needs one `disk attach` by an admin to get its disk on another host.
