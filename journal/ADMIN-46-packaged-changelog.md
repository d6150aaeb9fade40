# ADMIN-46: the package omitted the changelog

A lead of an independent test (model-labelled).

- **Symptom:** The packaged upgrade procedure referred to the steps of a file that the package lacked.
- **Cause:** Only `docs/` was installed.
- **Fix:** `CHANGELOG.md` is installed beside the documents, and the procedure names that directory. The relative links between them work only in the source tree.
- **Test:** `test_package_has_the_changelog_with_the_upgrade_steps`.
- **Cost:** None.
