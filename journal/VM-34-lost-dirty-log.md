# VM-34: A migration just after an agent's restart corrupted guest memory

- **Found by:** a lead of an independent test of guests (model-labelled), and then shown with QEMU 7.2, also at 88abd4d.
- **Symptom:** The destination's page cache had wrong contents, without any error.
- **Cause:** QEMU discards the dirty log unread when the connection closes. The next agent marks all memory, but only after the reconnection,
  one second later. A switch in that second omitted the pages that the former agent had written since QEMU's last pass.
- **Fix:** The holder of [VM-7](VM-7-restart-while-stopped.md) also gets the log, and closes the connection only once QEMU has cleared it.
  It still answers a stop, and closes at the message that cancels the migration.
- **Test:** `test_connection_outlives_the_agent_while_its_dirty_log_is_unread`, `switch_before_reconnection_loses_pages.py`.
- **Cost:** The guest's I/O waited for the end of QEMU's pass over its memory, until the fix of [VM-33](VM-33-connection-transfer.md).
- **Limits:** The connection still closes at once if the holder is killed too, if the agent ends within a message, or if it runs release 88abd4d.
