# VM-33: a migrating guest had no I/O after a restart of the source's agent

A known cost of the fix of [VM-34](VM-34-lost-dirty-log.md), recorded by its developer (model-labelled).

- **Symptom:** The guest completed no read in 10 s (B3, C6).
- **Cause:** The next agent needed a new connection, and the holder could not close the old one before QEMU had read the dirty log.
- **Fix:** The holder keeps the latest message of each setting, and passes them with the open connection to the next agent. That agent marks all memory as dirty, as after a reconnection.
- **Test:** `test_next_agent_serves_the_open_connection` fails before the fix. `switch_before_reconnection_loses_pages.py --variant stall` is the first case.
- **Failed attempt:** The first version closed a connection whose message it had partly read. With a pause just after the restart, that hung the guest in 4 of 18 runs of
  `restarts_during_transfers.py` or its first phase. The final version held in 4 of 4 runs with 100 restarts in that phase instead of 30.
  That script is not in `cases.tsv`, because its random crashes can meet the [limit of VM-7](VM-7-restart-while-stopped.md).
- **Changed tests:** `test_connection_outlives_the_agent_while_its_dirty_log_is_unread` now starts an agent of 88abd4d, which refuses the transfer.
  `test_guest_survives_an_agent_crash_in_the_handshake` resumes the VM during the outage, so that there still is a handshake. Their assertions are the same.
- **Cost:** The holder has a descriptor for each memory region and two for each queue. The agent copies each control message to it.
- **Limits:** The wait remains after a rollback to 88abd4d. Only QEMU 7.2 under TCG was run.
