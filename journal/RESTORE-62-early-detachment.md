# RESTORE-62 and ACCESS-14: A detachment before the servers' reports hid a fence

- **Found by:** two independent tests of the fix of [ACCESS-12](ACCESS-12-hook-after-restore.md), on processes (model-labelled). Release 0.3.0 has both.
- **Symptom:** The backup has the disk on host-0, and host-1 has written to it since. After the restore, host-0 detaches it before a server has reported.
  The saved image of its fenced VM then ran on the successor's data (RESTORE-62), and its hook attached the disk without a UUID (ACCESS-14).
- **Cause:** The detachment counted as a regular one. The servers' revocation later found no host to record as fenced.
- **Fix:** A detachment without force passes `check_restored_export`, as [a hook's attachment](ACCESS-13-hook-of-the-backups-owner.md) does. It waits up to 3 s for that.
- **Rejected:** Only keeping `is_previous_host_fenced`, which closed ACCESS-14 alone. Recording the host as fenced, by reasoning: an ordinary detachment just after a restore would block the disk's next migration.
- **Cost:** After a restore, such a detachment is refused while a server that is up has not reported.
- **Tests:** `FormerOwnerOfTheBackup.GainsNoAccessByADetachment`, `early_save_after_restore_hides_fenced_image.py` and `hook_detachment_clears_restored_fence.py`.
