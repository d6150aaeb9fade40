# RESTORE-27: a recovered orphan ignores a host that has not reported

Found by an independent test of the operator's tools (model-labelled).

- **Symptom:** After `orphan recover --force`, the disk of a VM on a disconnected host could be purged or attached elsewhere, and `detach --force` did not fence it.
- **Cause:** Servers reported the owners of known disks only, so the guards of RESTORE-2 and RESTORE-13 saw none.
- **Fix:** They report the owners of orphans too.
- **Test:** `RestoreSafety.RecoveredOrphanKeepsItsUnreportedOwner`; `recovered_orphan_ignores_unreported_owner.py`.
- **Cost:** Attaching such a disk needs `--force` while that host is away. The access report has one more entry for each attached orphan.
