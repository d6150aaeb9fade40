# RESTORE-4: Purges and detachments were forgotten

- **Found by:** an independent test of the admitted losses (model-labelled).
- **Symptom:** After a restart of all servers and a restore, a purged disk read zeros and a fenced VM wrote.
- **Cause:** Servers kept revocations only in memory.
- **Fix:** They save them as fences of the complemented disk id. Raising the disk's own fence would have changed the
  handling of writes in doubt. Still open: a revocation that no server polled in the second before etcd's loss.
- **Test:** `RestoreAfterPurge.PurgeSurvivesARestartOfEveryServer` and
  `RestoreSafety.ForcedDetachmentSurvivesARestartOfEveryNode`.
- **Cost:** One permanent record per revoked or purged disk in each store.
