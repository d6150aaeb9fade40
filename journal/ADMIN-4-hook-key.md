# ADMIN-4: a hook key took any disk

Found by an independent test of the documented limits (model-labelled).

- **Symptom and cause:** One host's hook key attached, read and overwrote a disk that was detached or in use elsewhere. The manager checked only the destination.
- **Fix:** The disk's record holds the UUID of its last domain. A hook needs that UUID, unless the disk is blank or on its host, or was there last.
- **Rejected:** A grant from the source. libvirt 9.0 calls no hook on the source before a migration, and none can put a secret into the XML at a start.
- **Remaining (ADMIN-24):** For the same reason, a host that once had the domain cannot be told from a migration's destination until the domain gets a new UUID.
  The first hook to ask gets a blank disk.
- **Test:** `test_hook_credential_needs_the_domain_of_a_used_disk` and `test_domain_without_a_record_migrates_where_an_admin_has_attached` in `tests/e2e/test_libvirt.py`.
- **Cost:** A domain without a record, or with another UUID, needs one `disk attach` by an admin to get its disk on another host.

## Why ADMIN-24 stays open

The requests of `former_host_takes_disk_of_its_domain.py` are exactly those of a domain that runs on host-1, stops, starts on host-0 and migrates to host-1.
A start cannot change the XML, so host-1 already has everything that libvirt would send it. The manager must therefore accept both or neither.
The same holds for the start of a stopped domain on its former host. These options fail by reasoning, and none was built.

| Option | Why it fails |
| --- | --- |
| refuse a domain's former hosts | Every migration back and every start there needs an admin's command, so the hook no longer attaches the disks of a domain that arrives. |
| `migrate` puts a new secret into the XML | The next start uses the stored definition, which the former host has. |
| no ownership for the destination while the source's guest runs | The former host gets it at the guest's next pause, reboot or stop. |
| the source confirms the migration job of libvirt's status file | It needs a process of root on each host, and leaves a stopped domain's disks open. |
