# VM-2: the hook started a second guest

Found by an independent test of guests (model-labelled).

- **Symptom and cause:** Two guests wrote one disk. The hook compared paths as text, ignored an export's clients, and accepted the unused token of an
  offline migration.
- **Fix:** It resolves links, refuses an export with a vhost-user client or an NBD writer, and refuses a token if libvirt's definitions have changed
  since its creation.
- **Test:** `test_second_guest_on_a_disk_is_refused`, `test_domain_is_refused_while_another_vm_is_connected`.
- **Cost:** A migration must be repeated if a definition changes between its two hook calls. An NBD guest that has not written looks like a reader;
  its later writes fail.
