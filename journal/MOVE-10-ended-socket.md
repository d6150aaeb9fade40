# MOVE-10: `attach --migrate` prints an ended socket

Found by an independent test of the host agent (model-labelled).

- **Symptom:** The command printed the path of the previous export.
- **Cause:** Any status of the standby host counted, even a delayed one.
- **Fix:** A status counts only if its revision is at least the export's generation.
- **Test:** `MigrationFault.AttachmentNeverReturnsTheSocketOfAnEndedExport`.
- **Cost:** None known.
