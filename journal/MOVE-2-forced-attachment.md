# MOVE-2: a forced attachment to the owner fences nobody

Found by an independent test of the host agent (model-labelled).

- **Symptom:** `disk attach --force` succeeded, and the other host of the migration later overwrote the new VM's data.
- **Cause:** The case of the current owner preceded the forced one, and kept the standby host.
- **Fix:** A forced attachment always ends the other export, records its host as fenced and revokes its epochs.
- **Test:** `MigrationFault.ForcedAttachmentToTheOwnerFencesTheOtherHost` and `ForcedAttachmentToARevokedSourceEndsItsExport`.
- **Cost:** None known.
