# BACKUP-3: a truncated qcow2 file imported as zeros

Found by a test on 0.3.0 (model-labelled): `guards/import_accepts_truncated_image.py`.

- **Cause:** QEMU reads zeros beyond the end of a file, and opens an image that is marked as corrupt if it is read-only.
- **Fix and cost:** The import checks that every table and cluster lies within its file, and runs `qemu-img check`. The proposed fix, that command alone, [missed a cut within the last cluster](image-verification.md).
- **Limit:** A raw file, and a qcow2 file that is no export, have no checksum, so damage to their data is not noticed. Neither is the truncation of a raw file.

Tests: `TruncatedImage.*` and `ImageChain.CorruptImageIsRefused`.
