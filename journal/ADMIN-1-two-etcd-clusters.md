# ADMIN-1: two etcd clusters after a restore

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** After etcd had grown, a restore gave two clusters and two leaders, and an older member could not rejoin. No step renewed
  the older members' files, from which they took the member list, and nobody compared cluster ids.
- **Fix:** The steps renew those files. A joining member takes the list from etcd. For pools that already have old files, `metadata restore` refuses
  differing cluster ids or too few members, and status names a member of another cluster.
- **Test:** `test_procedure_works`, `test_restore_refuses_a_member_that_was_bootstrapped_from_an_older_file`. The status message has no test.
- **Cost:** A change of members restarts the others.
