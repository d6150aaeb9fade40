# ADMIN-28 and ADMIN-32: a revoked etcd member keeps replicating

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** A member received new metadata and voted after `--reissue` (ADMIN-28). The old process of a renamed member also failed the revocation and `etcd remove` (ADMIN-32).
- **Cause:** etcd checks only the connections that it accepts against `etcd.crl`, and the other members connect to the revoked one.
- **Fix:** `config generate` removes a member whose key it revokes, if a quorum remains, and otherwise fails and says to stop it. It no longer prints `etcd remove`.
- **Test:** `revoked_etcd_member_keeps_replicating.py` in `test_deployed_procedures.py`; `test_reissued_etcd_members_join_again_in_turn`.
  Two tests of the printed steps no longer expect `etcd remove`. The one in `test_operations.py` still checks that the member is gone.
- **Cost:** A reissued member joins again without its data. Until then, a cluster of three tolerates no failure.
- **Limit:** The members still connect to whoever has a current member's address and any member's revoked key.
