# RESTORE-38: a source that was detached before a restore wrote again

- **Found by:** an independent test of the fixes for restores (model-labelled). A regression since 88abd4d.
- **Symptom:** A paused source was detached by force. It reported first after a restore, and its write succeeded (B2, X4, O27).
- **Cause:** Only etcd knew that a migration had begun or ended, because neither changes the attach epoch. After a restore, a detached standby host
  therefore looked like a live one, and got a new attach epoch. RESTORE-22, 35, 36 and 37 have the same cause.
  Waiting for both hosts would not remove it, because both can have missed the detachment.
- **Fix:** The start and end of a migration raise the disk's migration epoch, which the servers store with its revocation. A restored standby host
  gets an attach epoch only after every server that is up has reported, and none has a later migration epoch (`check_restored_migration`).
- **Test:** `SlowRestoreSequences` enumerates 14,400 sequences of commands, silent hosts, restores and orders of reports. CI runs every seventh,
  and `FLOWDISK_SEQUENCE_STRIDE=1` all. On processes: `late_report_revives_detached_host.py --detach before`.
- **Cost:** Three optional fields, a revocation in the commit that begins a migration, and one more fence per server for a disk that has migrated.
  A standby source waits for the report of a destination that may have written.
- **Limit:** Servers and managers of 88abd4d keep no migration epoch. Both hosts must then report, and a detachment that both have missed is lost.
