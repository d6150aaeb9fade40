# VM-7: an agent's restart hung a stopped device

Found by an independent test of guests (model-labelled).

- **Symptom:** A VM that was paused, booting or awaiting a migration never got a completion after one restart of its agent. A crash in the handshake
  did the same.
- **Cause:** In QEMU 7.2.22, `vhost_user_async_close` removes the socket's handlers, and its bottom half restores them only if `vhost->vdev` is set,
  which is while the device starts or runs. After any other close, QEMU connects without a handshake and notices no further close.
- **Fix:** A child of the agent has a copy of each vhost-user socket and listener, and reads each connection's state from shared memory. It keeps a
  stopped device's connection, answers the handshake and stops, and closes at the first message of a start. A silent connection to the next agent
  keeps the VM counted as a client.
- **Rejected:** Serving a connection without a handshake needs `CONFIGURE_MEM_SLOTS` off, which allows only 8 regions, and the next restart still
  hangs the VM. systemd's descriptor store serves only that supervisor, and blocks QEMU for the whole outage.
- **Test:** `test_paused_guest_survives_agent_restarts`, `test_guest_survives_an_agent_crash_in_the_handshake`,
  `test_guest_migrates_during_an_outage_of_its_agent`. No test runs the unit under systemd.
- **Cost:** One process per agent, and `KillMode=process`. QEMU's reconnection delay now starts when the next agent listens, or when the VM continues.
- **Limits:** The first restart from an earlier release has no child. A crash between the read of a message and its reply, or between `accept` and the
  notice to the child, closes the connection as before.
