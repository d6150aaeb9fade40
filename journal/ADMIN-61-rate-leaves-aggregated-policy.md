# ADMIN-61: a rate option took a disk out of its aggregated policy

- **Found by:** an independent test of the operator's commands (model-labelled).
- **Symptom:** `disk set-policy NAME --weight 200` gave the disk the policy's whole limit as its own, with no word of it.
- **Cause:** Any rate replaced the named policy by a copy of its rates. For a dedicated policy that changes only the given rate. For an aggregated one it adds a second limit.
- **Fix:** A disk of an aggregated policy needs `--leave-policy` (`leave_policy`) for any rate. The event of a change names the policy that the disk has left.
- **Not changed:** A rate still leaves a dedicated policy. The manual promised that, and the disk gets exactly the rates that were asked for.
- **Test:** `AggregatedPolicy.KeepsADiskUnlessItAsksToLeave`. Four tests that leave a policy on purpose now pass the flag.
- **Cost:** A script that leaves an aggregated policy must add the flag.
