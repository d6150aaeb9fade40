# ADMIN-37: `config generate` leaves a revoked etcd member in the quorum

Found by an independent test of the store, and the retry by a review of the code (both model-labelled). A regression from the automatic removal of revoked members.

- **Symptom:** A deleted member that had never run stayed a voter, so one failure among the other three ended the quorum.
  If `--reissue etcd-2` failed because another member was down, the advised retry never removed `etcd-2`.
- **Cause:** The removal searched by name, which an unstarted entry lacks. Only the first command knew which members were reissued.
- **Fix:** The key registry keeps a member's peer URL and its reissue until its removal has succeeded. An entry without a name is found by that URL.
- **Test:** `deployment/deleted_unstarted_etcd_member_stays.py`; `test_retry_removes_a_reissued_etcd_member`.
- **Cost:** Two optional fields in the key registry. A reissued member that has joined again before the retry is removed and must join once more.
