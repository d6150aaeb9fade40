# ADMIN-6: any process of the group took any disk

Found by an independent test of the documented limits (model-labelled).

- **Symptom and cause:** With `socket_group_access`, another user of the group read and overwrote a running VM's disk. Only the sockets' mode controlled access.
- **Fix:** The agent checks `SO_PEERCRED`. A domain's disk admits only the process of libvirt's PID file, to which the hook links before it attaches the disk.
  Any other disk admits one process of the group at a time. A check of the user would not do, because libvirt runs every QEMU as one user.
- **Restarts:** The agent forgot that process at its restart, so another one could read a running VM's disk before the VM reconnected. A link `EXPORT.holder`
  beside the sockets now has its id and start time. It keeps the disk until it reconnects or exits (`group_takes_disk_after_agent_restart.py`).
- **Disks without a domain and a VM:** See [ADMIN-26](ADMIN-26-grants.md).
- **Test:** `SocketGuardTest.*`; `test_hook_links_the_pid_file_of_qemu`; `second_client_revokes_vm_writes.py`, which needs root.
- **Cost:** A second process on a disk needs root or the agent's user. A process that closes a disk in the second before the agent ends keeps it until its own exit or a new attachment.
