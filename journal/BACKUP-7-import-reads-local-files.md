# BACKUP-7: an image made the import copy local files

Found by a test on 0.3.0 (model-labelled): `guards/import_copies_external_data_file.py`.

- **Symptom:** A qcow2 header that names the admin's key as its data file or backing file put that key into the disk.
- **Cause:** QEMU opens every name in a header.
- **Fix:** The header is read before any QEMU tool opens the file. Without `--trust-chain`, only an export may name a file, and only the export against which it was made. The proposed fix trusted any label, but a label can be forged.
- **Cost:** Other overlays need `--trust-chain`; see [the verification](image-verification.md).

Test: `ImageChain.ImageReadsAnotherFileOnlyIfItIsTrusted`.
