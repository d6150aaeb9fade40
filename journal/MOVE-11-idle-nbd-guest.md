# MOVE-11: a detachment takes the disk of an idle NBD guest

Found by an independent test of the clients (model-labelled).

- **Symptom:** 25 s after an agent's restart, a running guest counted as no client.
- **Cause:** QEMU 7.2 reconnects only for a request, and the agent forgot the client after 20 s.
- **Fix:** The state file lists the clients' processes, by id and start time, and each counts until it reconnects or exits. Counting every lost client without a
  timeout would have required `--force` after each reboot.
- **Test:** `test_idle_client_of_a_restarted_agent_prevents_a_detachment`.
- **Cost:** A process that closed its connection while the agent was down counts until it exits. The 20 s still apply to a process in another PID namespace, and after a lost state file.
