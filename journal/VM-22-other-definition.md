# VM-22: an unrelated definition failed a migration

Found by an independent test of the clients (model-labelled).

- **Symptom and cause:** The first fix of VM-2 detected an offline migration by the modification time of libvirt's directory of definitions.
- **Fix:** `migrate` creates the empty file `NAME.xml.new` there. libvirt's `virFileRewrite` stores a definition by renaming that file, so `prepare`
  finds it only if this domain was not stored meanwhile.
- **Test:** `test_other_definition_does_not_fail_a_migration`, `test_second_guest_on_a_disk_is_refused`.
- **Cost:** It relies on that file name. A migration that libvirt refuses between the two calls leaves the empty file.
