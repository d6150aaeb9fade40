# SPACE-48: the zeros ahead of the log filled a small file system

- **Found by:** an independent test of the [initialization of a store file](file-initialization.md), on processes (model-labelled). No release has it.
- **Symptom:** A store that uses only a prefix of its file left no space on its file system. With a sparse file, the server ended with `ENOSPC`.
- **Cause:** The initialization covered the whole file, and did not know the prefix.
- **Fix:** Only a fully allocated file is initialized. The first writes to any other are as slow as in 0.3.0.
- **Tests:** `FileInitializationTest.AddsNoBlockToASparseFile` and `zeros_exceed_writable_prefix.py`.
