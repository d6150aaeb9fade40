# GROW-10: a snapshot of many disks stalls a migrating VM

Found by an independent test at scale on a real cluster (model-labelled).

- **Symptom:** A snapshot of 20,000 disks stalled a migrating VM for 9 to 12 s.
- **Cause:** A transfer of ownership overtook a bulk change only if that wrote nothing but disk records. Snapshots write revocations, which must commit in order. Since [RESTORE-45](RESTORE-45-lost-clone.md), clones do too.
- **Fix:** A transfer writes only its disk's record, so it overtakes any change that has neither that record nor a policy. An overtaking change appends to no log.
- **Cost:** None known.
- **Test:** `MigrationUnderLoad.TransferOvertakesRevocations`.
