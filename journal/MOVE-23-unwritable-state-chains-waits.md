# MOVE-23: two changes of owner without a release stall a limited disk (open)

- **Found by:** a sweep of simulator seeds (model-labelled), at seed 9020232 of f937350. It was not shown on processes.
- **Symptom:** A request of a migrating disk with a limit waits for over 10 s.
- **Cause:** An agent that cannot save its state releases no disk, because its restart would reopen the session. The next owner waits 6 s, as after a failed host.
  A request that arrives on the standby host during such a wait is behind two of them, if that owner cannot save its state either.
  One later seed stalled for 10.2 s in a third form. The owner's drain waits for servers that are down, so the manager issues the next token, and the disk returns before that host has fenced anything.
- **Why it is open:** The release becomes safe once the next owner has fenced every group, if the releasing process still runs. That takes another exchange between both hosts and the manager, which was not attempted.
- **Test:** `MigrationFault.HostsWithUnwritableStateStallNoLimitedDisk`, an expected failure.
