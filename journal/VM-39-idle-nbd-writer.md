# VM-39: after an agent's restart, a second writer gets the disk of an idle NBD guest

Found by an independent test of the host agent (model-labelled).

- **Symptom:** A libvirt domain, or a user of the group beside root's guest, overwrote the guest's blocks in 2 of 2 runs each (C14, B2).
- **Cause:** `has_guest` counted only open connections, and an idle QEMU does not reconnect. `SocketGuard` stores no trusted client.
- **Fix:** The state file names the writer's process. While it runs, it counts for the hook and the guard until it closes its next connection, or another guest replaces it.
- **Test:** `test_domain_is_refused_while_the_writer_of_an_earlier_agent_runs`, `SocketGuardTest.*PreviousWriter*` and `guests/restart_forgets_idle_nbd_guest.py`.
  The first fails if `has_guest` ignores the recorded writer.
- **Cost:** A writer that never reconnects keeps the disk until it exits.
- **Guests that the state file lacks:** See [VM-42](VM-42-unrecorded-guest.md).
