# ADMIN-36: two races in the revocation of a running node's key

The first failed `test_reissued_nodes_stop_until_they_have_their_new_keys` once. A review of that failure found the second (model-labelled).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A revoked coordinator was refused, but did not exit. | A member that runs from the generated directory enforced `etcd.crl` 1.8 s before the pool had the revocation, which the node reads from etcd. | `config generate` replaces `etcd.crl` after the manager's reply. | `test_etcd_file_changes_only_after_the_pool_has_the_revocation` |
| A leader that revokes its own key can exit before it has stored that and replied. Shown only by the unit test. | Each second, a node checked its list in memory. | It checks after each synchronization with etcd, and exits at the next tick. | `RevocationKeeperTest.ALeaderThatRevokesItsOwnKeyWaitsForEtcd` |

- **Cost:** Such a leader exits one second later, or after its request to etcd has timed out.
- **Limit:** A node has at least 1.5 s to read its revocation over an open connection. One that is paused or has no connection then is refused everywhere, but does not exit.
