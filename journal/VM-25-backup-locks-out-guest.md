# VM-25: a backup locks a VM out after an agent's restart

Found by an independent test of the host agent (model-labelled). A regression from [ADMIN-6](ADMIN-6-group-access.md).

- **Symptom:** With `socket_group_access` and no libvirt, a VM was refused if root's backup had reconnected first. QEMU 7.2 then gave up its vhost-user socket.
- **Cause:** `SocketGuard` counted every connection of root and of the agent's user as the disk's holder. A VM could not start during a backup either.
- **Fix:** They count only while the disk has a vhost-user client or an NBD client that has written, and not against a process that is connected already.
- **Test:** `SocketGuardTest.CountsATrustedClientOnlyAsAGuest`; `reader_locks_out_reconnecting_guest.py`. The control of `group_takes_idle_disk.py` now writes.
- **Cost:** An NBD client of root that has only read does not keep the group from its disk.
