# VM-49: an upgraded agent keeps a disk for a client that had ended before

Found by an independent test of the host agent (model-labelled). Fixed for a reboot, and otherwise open.

- **Symptom:** After the upgrade, `disk show` had a client and the hook refused the domain (C14, U1).
- **Cause:** [VM-42](VM-42-unrecorded-guest.md) turns `has_clients` of 88abd4d into a pattern of the current boot, also if the file is of an earlier one.
  88abd4d saves that field after 500 ms, and not on SIGTERM.
- **Fix:** The agent adopts no client, and exempts no process from grants, if the state file is older than both the boot and the socket directory.
  A clock step moves the boot time, and a guest can outlive a deleted directory, so neither suffices alone.
- **Test:** `test_client_of_the_previous_release_ends_with_its_boot`, which sets the file's time. No machine was rebooted.
- **Cost:** None measured. A socket directory that survives a reboot keeps the old behavior.
- **Open:** Within one boot, 88abd4d leaves the same state for an ended client and an idle guest, so the agent keeps the disk. The upgrade steps say to end no client in the last second.
  Both variants of `upgrade_keeps_disk_for_ended_client.py` stay in one boot, and are expected to fail. With a state file dated before the boot, `crash` held 3 of 3 times.
- **Rejected, not built:** A search for a disconnected Unix socket with `sock_diag`. It misses a QEMU in another network namespace, and one that is stopped between two attempts, so VM-42 would return.
- **A `virsh destroy` of 22 s during a restart** agrees with C16, which refuses a detachment for 20 s after the restart of an agent that had a client. The hook waits for that, by a reading of the code.
