# RESTORE-9: a manager of 6332a21 ends an upgraded host's exports

Found by an independent test of the admitted losses (model-labelled).

- **Symptom and cause:** With an empty etcd, that manager removed a host's socket. It names no pool, creates a new one, and sends a complete update without disks.
- **Fix:** A host that knows its pool releases an omitted disk only for a manager that names the pool.
- **Test:** `test_procedure_works[admitted-losses/old_manager_ends_exports_after_etcd_loss.py]`.
- **Cost:** Under such a manager, a disk that was forced away while its host was disconnected keeps its socket. The servers refuse its I/O.
