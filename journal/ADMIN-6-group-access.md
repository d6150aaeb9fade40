# ADMIN-6: any process of the group took any disk

Found by an independent test of the documented limits (model-labelled).

- **Symptom and cause:** With `socket_group_access`, another user of the group read and overwrote a running VM's disk. Only the sockets' mode controlled access.
- **Fix:** The agent checks `SO_PEERCRED`. A domain's disk admits only the process of libvirt's PID file, to which the hook links before it attaches the disk.
  Any other disk admits one process of the group at a time. A check of the user would not do, because libvirt runs every QEMU as one user.
- **Restarts:** The agent forgot that process at its restart, so another one could read a running VM's disk before the VM reconnected. A link `EXPORT.holder`
  beside the sockets now has its id and start time. It keeps the disk until it reconnects or exits (`group_takes_disk_after_agent_restart.py`).
- **Remaining (ADMIN-26):** An attached disk without a domain and without a VM is open to the group. No rule in the agent can close that: `group_takes_idle_disk.py`
  and the documented start of QEMU without libvirt are the same events, a `disk attach` and a connection by a process of the group.

  | Option, not built | Why it fails |
  | --- | --- |
  | the socket's path as a secret, in a directory that the group cannot list | `/proc/net/unix` and the command line of QEMU or `qemu-img` show it. |
  | the first process keeps the attachment for good | The first may be the wrong one, and a VM could not start after `qemu-img` or start again. |
  | only domains' disks on a host with `libvirt_hook` | An upgrade locks out that host's running VMs that use a socket's own path. |
  | `disk attach` names a user or a PID file | It works, but only if it is mandatory, which changes every start of a VM without libvirt. |

- **Test:** `SocketGuardTest.*`; `test_hook_links_the_pid_file_of_qemu`; `second_client_revokes_vm_writes.py`, which needs root.
- **Cost:** A second process on a disk needs root or the agent's user. A process that closes a disk in the second before the agent ends keeps it until its own exit or a new attachment.
