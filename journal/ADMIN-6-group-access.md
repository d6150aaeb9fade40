# ADMIN-6: any process of the group took any disk

Found by an independent test of the documented limits (model-labelled).

- **Symptom and cause:** With `socket_group_access`, another user of the group read and overwrote a running VM's disk. Only the sockets' mode controlled access.
- **Fix:** The agent checks `SO_PEERCRED`. A domain's disk admits only the process of libvirt's PID file, to which the hook links before it attaches the disk.
  Any other disk admits one process of the group at a time. A check of the user would not do, because libvirt runs every QEMU as one user.
- **Remaining (ADMIN-26):** An attached disk without a domain and without a client is open to the group. The agent cannot know which process it is meant for,
  and a refusal would break every QEMU without libvirt.
- **Test:** `SocketGuardTest.*`; `test_hook_links_the_pid_file_of_qemu`; `second_client_revokes_vm_writes.py`, which needs root.
- **Cost:** A second process on a disk needs root or the agent's user.
