# BACKUP-9: the import of an allocated image stored its zeros

Found by a test on 0.3.0 (model-labelled): `field/74_restore_of_thin_disk_takes_more_space.py`.

- **Cause:** Only a whole chunk of 1 MiB was tested for zeros, so 16 MiB of scattered data took 228 MiB.
- **Fix:** Each chunk is split at its blocks of 4 KiB that have only zeros.
- **Cost:** Data with many such blocks takes more, smaller writes. That was not timed.

Test: `test_import_stores_no_zero_blocks`.
