# ADMIN-39: a restored copy of the generated directory leaves revoked keys valid

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** In an older copy, `config generate` confirmed the revocation of a key that stayed valid. Its `etcd.crl` readmitted keys that were revoked since.
- **Cause:** It computed the new minimum from the copy's own latest generation, and the list from the copy's own serial numbers.
- **Fix:** A revocation exceeds the pool's minimum, and the list includes the published one. If the pool answers only to the new key, the command checks the minimum afterwards, and fails.
  etcd's list needs a serial number that only the lost copy has, so the command also fails, and names the key, if that copy has replaced a key for etcd.
- **Test:** `restored_authority_keeps_revoked_key.py` in four variants and `restored_authority_restores_etcd_access.py`, in `test_deployed_procedures.py`.
- **Cost:** A revocation reads the list from each etcd member, for up to 2 s each. The registry has one more optional field.
- **Limit:** Nothing records a key that the lost copy issued without revoking its predecessor and that has never connected, or the new key of an etcd member. Only a new authority revokes those.
