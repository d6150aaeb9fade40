# BACKUP-12: an export succeeds on a base that only an import finds changed (open)

Found by the test of [the verification](image-verification.md) (model-labelled): `snapshots/export_accepts_shrunk_backing_file.py`.

- **Symptom:** After an internal snapshot of the base, or a shrink that was undone, each later increment succeeded, and the import refused the chain for its checksum.
- **Cause:** Neither sets a bit of the label, and the export reads only headers.
- **Fix, for the internal snapshot:** The export refuses a base that has one. Test: `ChangedExport.*`.
- **Open:** The undone shrink, and bit rot. Finding them needs a read of the whole chain for each increment. The import refuses, so no restore is wrong. The script is the expected failure.
