# BACKUP-5: an export to a full file system lost its label

Found by a test on 0.3.0 (model-labelled): `snapshots/export_to_full_file_system_lacks_label.py`.

- **Cause:** `qemu-img bitmap --add` stores the bitmap when it closes the file, and exits with 0 if that fails. An increment without a label was then accepted on any base.
- **Fix:** The export reads each bitmap back, and an import follows no backing file of an unlabelled image; see [the verification](image-verification.md). It costs one read of a header.

The script holds, but no longer reaches the failure: it derives the free space from a file with one bitmap.
`ImageChain.ExportThatRunsOutOfSpaceAtAnyClusterLeavesNoFile` therefore tries every size.
