# RESTORE-30: a restore exceeded an aggregated limit beside a host without a manager

Found by a developer's test for [RESTORE-29](RESTORE-29-outdated-shares.md) (model-labelled).

- **Symptom:** 147% of the cap in the simulator, while the host stayed disconnected.
- **Cause:** The other disks returned to the backup's shares, although the silent host had gained those since. They took everything if the backup lacked its disk.
- **Fix:** That of RESTORE-29. A remainder that belongs to no known disk is stored with the policy, and withheld until all hosts are connected or the policy is changed. An event says so.
- **Test:** `RestoredShares.SilentHostKeeps*` and `restore_exceeds_aggregated_limit.py`.
- **Cost:** The optional field `PolicyRecord.unreported_share`. Any host that is down keeps such a remainder withheld.

## RESTORE-31: a policy without a known attached disk

The [ledger](limit-ledger.md) has since fixed this. No report shows a remainder, so a disk that is attached after the restore gets the whole limit. `RestoredShares.SilentHostKeepsTheShareOfAPolicyWithoutAKnownDisk`
is an expected failure. Withholding the whole limit was not tried: any host that is down would then keep the VMs of every unused policy from starting.
