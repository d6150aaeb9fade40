# MOVE-17: a leader of 88abd4d between two newer ones fails a former source's writes

Found by an independent test of mixed releases (model-labelled).

- **Symptom:** The queued writes of a limited disk got `EPERM` in 2 of 2 runs.
- **Cause and fix:** It is [MOVE-14](MOVE-14-repeated-revocation.md), whose fix the tested code lacked.
- **Test:** `agent/mixed_releases_break_migration.py --variant writer` held in 3 of 3 runs with that fix.
