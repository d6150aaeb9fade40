# MOVE-21: a new leader left a draining source its idle share

Found by a developer's test of a lead from [MOVE-20](MOVE-20-drain-at-idle-share.md) (model-labelled).

- **Symptom:** A read of 2 MiB on the source of a migration took 55 s in the simulator.
- **Cause:** The fair share depended on the pending release, which only the previous leader knew.
- **Fix:** It now lasts until the connected previous owner reports the current attach epoch, which it does after its drain. The read took 6 s, the election included.
- **Test:** `MigratingMember.SourceKeepsDrainingUnderANewLeader` and `new_leader_drains_at_idle_share.py`.
- **Cost:** The disk also keeps the fair share during a drain that outlasts the release's timeout.
