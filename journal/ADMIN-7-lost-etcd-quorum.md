# ADMIN-7: steps and failed starts that ended the etcd quorum

Found by an independent test of deployment (model-labelled).

- **Symptom and cause:** The steps added before they removed, and the new member's list came from its file. A member became a voter before etcd
  ran, and its next start needed the quorum that lacked it. etcd refuses an addition while any member is down.
- **Fix:** Removals come first. A marker in the data directory shows that an unstarted entry has never voted, so a later start uses it without a quorum.
  The program is checked before the addition. flowdisk's own quorum check replaces etcd's. Status and `etcd remove` use etcd's list.
  Learners were rejected: the node process becomes etcd, so nobody would promote them.
- **Test:** `test_procedure_works`, with four scripts.
- **Cost:** `etcdctl member add` and `remove` have no quorum check. Two changes made at the same moment are checked separately.
