# BACKUP-4: exports succeeded beyond the chain that an import can open

Found by a test on 0.3.0 (model-labelled): `guards/export_chain_across_directories_cannot_be_imported.py`, and a test of 1,032 increments.

- **Cause:** QEMU concatenates the relative names of a chain up to `PATH_MAX`, and needs a descriptor and stack for each file. The export never opened its finished chain.
- **Fix:** The export composes the paths as QEMU does, and refuses `--backing` at 500 files or 3 KiB of relative paths, before it copies. The import raises its soft limit on descriptors.
- **Cost:** A full export is needed at those limits; see [the verification](image-verification.md).

Tests: `ImageChain.LastAcceptedExportAcrossDirectoriesOpens` and `ImageChain.SlowLongestChainOpens`.
