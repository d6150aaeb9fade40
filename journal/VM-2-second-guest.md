# VM-2: the hook started a second guest

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** Two guests wrote one disk. The hook compared paths as text, ignored an export's clients, and accepted the unused token of an
  offline migration.
- **Fix:** It resolves links, refuses an export with a vhost-user client or an NBD writer, and ignores a token if libvirt has stored the domain since
  its creation (VM-22).
- **Test:** `test_second_guest_on_a_disk_is_refused`, `test_domain_is_refused_while_another_vm_is_connected`.
- **Limits:** An NBD guest that has not written looks like a reader. The new guest starts, and its first write revokes the other's access.
