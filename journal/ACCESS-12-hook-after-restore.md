# ACCESS-12: After a restore, a hook attached a disk that another host had used last

- **Found by:** an independent test of the restore fixes on processes (model-labelled).
- **Symptom:** The hook of the backup's previous host attached the disk without a domain's UUID, and read what another host had written since.
- **Cause:** The rule of [ACCESS-6](ACCESS-6-hook-retakes-disk.md) trusted the backup's `previous_host`.
- **Fix:** A restore sets `is_previous_host_fenced` on every disk. The next detachment without force clears it.
- **Test:** `RestoreIdentity.HookOfTheBackupsLastHostDoesNotAttachADiskThatWasUsedElsewhere`.
- **Cost:** After a restore, a hook attaches a detached disk only with the UUID that the backup has. Otherwise an admin attaches it once. No format change.
