# BACKUP-6: two exports to one path both succeeded

Found by a test on 0.3.0 (model-labelled): `guards/export_replaces_file_of_concurrent_export.py`.

- **Cause:** The check of the path preceded the `fsync`, and `rename` replaces.
- **Fix:** After the `fsync`, the export creates the path exclusively, and renames over its own empty file. If the sync of the directory fails, it removes the file.
- **Cost:** A `kill -9` between those two calls leaves an empty file, which no import accepts.

Test: `ImageChain.SecondExportToOnePathIsRefused`, and that script.
