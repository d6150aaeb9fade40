# BACKUP-2: a changed backing file passed the chain check

Found by a test on 0.3.0 (model-labelled): `snapshots/changed_backing_file_is_accepted.py`.

- **Symptom:** After `qemu-img commit` of a sibling, or a write through QEMU, Monday imported with data of Tuesday.
- **Cause:** The label was a disabled bitmap, which survives every write. A last file whose label names a base passed too.
- **Fix and cost:** The bitmap is enabled, and a second one has a checksum; see [the verification](image-verification.md).
- **Remains:** Files of 0.3.0 have neither. An overwrite in place changes none of their metadata, so only a refusal of all of them would be safe, and they must still import.
  `ImageChain.ChangeOfAnExportWithoutAChecksumIsRefused` is the expected failure.

Tests: `ChangedExport.*` and `ImageChain.FlippedBit*`.
