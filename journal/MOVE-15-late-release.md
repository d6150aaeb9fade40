# MOVE-15: pauses of both agents stall a migrating, limited disk

A lead from an independent test (model-labelled), reproduced on the programs.

- **Symptom:** With a limit of 500 and two pauses of 4 s in turn, a read waited 12.2 s (3 of 3 runs). The simulator gave up to 16 s, and 10.2 s for one pause with requests of 1 MiB.
- **Cause:** After the release timeout of 3 s, the new owner assumes the largest lead that its predecessor can have, and serves nothing until 9 s. The manager did not pass on a
  release that came in between. A pause of the new owner within those 9 s added to the stall, or started a second takeover.
- **Fix:** The manager forwards the late release of a standby host. The owner replaces the assumed lead by the reported one, unless it has charged something since.
  Its session still waits for the read leases. The same read takes 5.2 s (3 of 3).
- **Test:** `MigrationFault.LimitedDiskContinuesBetweenPausesOfBothAgents`; `agent_pauses_stall_limited_migration.py`.
  `LateReleasePassesOnTheLeadOfTheLimit` fails if the owner ignores the reported lead.
- **Limit:** Pauses that overlap still add up. In the simulator, a request waited up to 11.6 s, of which its own agent was paused for 4 s.
