# ADMIN-5: revoked keys that still worked

Found by independent tests of deployment and of the documented limits (model-labelled).

- **Symptom and cause:** A revoked admin read and wrote etcd until the operator copied `etcd.crl` and restarted the members. A key that was replaced without `--reissue`
  never reached that list. A server of 6332a21 that was down did not count as a node that enforces nothing.
- **Fix:** `config generate` publishes the signed list in etcd and waits for the members' confirmations. A child process of each member installs it, and shuts the
  member's connections down, because etcd checks only in the handshake. `generate` adopts the pool's minimums while a replaced key is left, and says so. Before `finalize`, an unknown version counts as old.
- **Failed first:** Closing at once. A revoked server lost etcd before it had read its own revocation, and did not exit. The close now waits 1.5 s.
- **Rejected:** etcd's own roles, which its JSON gateway does not take from a certificate. A restart of the members, which costs an election each and needs an order.
- **Test:** `test_etcd_members_with_their_own_files_refuse_revoked_keys`; `replaced_key_keeps_etcd_access.py` in `test_deployed_procedures.py`.
- **Cost:** One process per member, and up to four local reads a second. Requests to etcd that are in flight at a revocation fail once.
  A reissued member leaves the quorum until its restart. A member that was down accepts the key until half a second after it has caught up.
- **Regression:** [ADMIN-36](ADMIN-36-order-of-a-revocation.md).
