# SPACE-4: a sparse device on a full file system

Found by an independent test of the admitted losses (model-labelled).

- **Symptom and cause:** Overwrites alone ended the servers, and again at each start. The log grew into holes for which the file system had no room.
- **Fix:** A server whose file does not fit allocates the prefix that does, and its store counts only those segments. A test cluster uses the same
  prefix, but allocates nothing, so other writers can still fill its file system.
- **Test:** `SparseStoreTest.WritesOnlyToTheWritablePrefix`. `StorageTest.AFileThatExceedsTheFreeSpaceHasAWritablePrefix` replaces the test that such
  a file stays unallocated.
- **Cost:** Such a server has less capacity, and fills its file system to 95%. The prefix has at least 32 segments, even without room for them.
