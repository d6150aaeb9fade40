# ADMIN-26: the group took an attached disk that had no domain and no client

Found by a test of the fix of [ADMIN-6](ADMIN-6-group-access.md) (model-labelled).

- **Symptom and cause:** With `socket_group_access`, another user read such a disk. Nothing told the agent whose disk it was, so the start of its VM and the access of any other process were the same events.
- **Fix:** The admin says so on the host. `access/DISK` beside `node.toml` has a user id, or links to a PID file. Without it or a domain, only root and the agent's user connect.
- **Upgrade:** On the attachments of an earlier release's state, a process that started before the first upgraded agent needs no grant. So running VMs reconnect, also idle ones that 88abd4d had forgotten.
- **Test:** `SocketGuardTest.*Grant*`; `group_takes_idle_disk.py`, unchanged; `group_takes_disk_after_upgrade.py`.
- **Changed tests:** Four scripts now grant the disk to their unprivileged user. Two need that for their own client, and the other two would otherwise hold for the lack of a grant.
- **Cost:** One file per disk for a VM that runs as another user without the hook, before its next start.

| Rejected, not built | Why |
| --- | --- |
| the socket's path as a secret | `/proc/net/unix` and the command line of QEMU show it. |
| the first process keeps the attachment | The first may be the wrong one. |
| `disk attach --user` | User ids and PID files belong to one host, and managers of 88abd4d would not pass them on during an upgrade. |
