# VM-61: a socket holder that had ended was never replaced

- **Found by:** an independent test of the faults that the manual admits, on processes (model-labelled).
- **Symptom:** After the holder's end, health stayed `ok`. A clean restart of the agent then hung a paused VM, or corrupted a migrating one's memory. The agent itself killed a holder that was paused while 400 clients connected.
- **Cause:** The holder was a fork from before the first thread, and had the only copy of each memory file and of each vhost-user setup. Its failure was only logged.
- **Fix:** The agent keeps those copies too, and starts each holder from `/proc/self/exe`. It replaces the holder after a failed send, at a check every 250 ms, and before it stops. All holders of one agent have one id, so the memory files stay valid.
  While there is none, the host reports that, and status shows a problem.
- **Rejected (by reading):** A later fork would keep the agent's io_uring instances and guest mappings. A queue of notices for a paused holder would leave it with outdated sockets if the agent crashed, so it is still killed, and replaced.
- **Cost:** The agent has one further descriptor per NBD connection, and one per region, event and log of a vhost-user connection. A paused holder still stops the event loop for 2 s, once.
- **Limit:** An agent that crashes before the replacement closes its connections ([VM-7](VM-7-restart-while-stopped.md)). So does the end of a holder after that of its agent. A manager of 0.3.0 shows no problem.
- **Test:** `test_socket_holder.py`, and the variants `earlier` and `stalled` of the scripts. The tests that end both processes now pause the agent first, because it would replace the holder in between.
