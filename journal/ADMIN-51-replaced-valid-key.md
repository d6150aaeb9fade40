# ADMIN-51: a restored directory replaced a valid key without notice

- **Found by:** an independent test of the fixes for restores (model-labelled). A regression from the fix of ADMIN-48.
- **Symptom:** One request with the restored copy's files for a later client revoked that client's installed key.
- **Cause:** The name got a record from the pool. A record without a key file asks for the next generation.
- **Fix:** Such a record is kept only if the name has a revoked key. The copy's key then has the generation of the installed one, and both are valid.
- **Test:** `test_older_directory_keeps_keys_that_were_added_later` and `restored_authority_replaces_valid_key.py`.
- **Cost:** None.
