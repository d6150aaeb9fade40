# RESTORE-23: a forced attachment after a restore loses a resize

Found by a review of the code (model-labelled), and reproduced in the simulator.

- **Symptom:** A disk grew from 16 to 64 MiB after the backup, and its host was down at the restore. After `attach --force` it had 16 MiB, also once that host had returned.
- **Cause:** Only the host knows the size, and `RestoreReconciler` took it only from an attachment that it recovered.
- **Fix:** It also takes a larger size from the last attachment before the restore if that has ended, with an event. The size is not signed, so earlier attachments
  count only if the last one is unknown. `attach --force` warns while that host has not reported.
- **Test:** `RestoreSafety.ForcedAttachmentKeepsALaterResize`.
- **Limit:** If the host never returns, the operator repeats the resize, as for a detached disk. The servers keep the data meanwhile. They know only where it ends,
  which is below the size that the guest's file system needs.

An independent test found it on the programs as RESTORE-25 (`forced_attachment_after_restore_shrinks_disk.py`).
