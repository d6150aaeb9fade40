# ACCESS-13: During a restore, the hook of the backup's owner took the disk back

- **Found by:** reading, in the test of [ACCESS-12](ACCESS-12-hook-after-restore.md), and shown in the simulator (model-labelled).
- **Symptom:** The backup has the disk on host-1, and host-0 has written to it since. Before the servers' scans had ended, the hook of host-1 got a new attach epoch, and recorded an invented domain UUID.
- **Cause:** The hook of a host with an export needs no UUID. The servers' access reports already showed the revocation, but only the end of a scan removed that export from the record.
- **Fix:** `check_restored_export` refuses such a hook until every server that is up has reported, and while a server shows that the export has ended.
- **Cost:** After a restore, the hook of an attached disk waits for those reports even if its own agent has confirmed the disk.
- **Test:** `FormerOwnerOfTheBackup.GainsNoAccessByAnAttachment`.
