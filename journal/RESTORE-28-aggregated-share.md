# RESTORE-28: a restore made a share of an aggregated limit permanent

Found by an independent test of the operator's tools (model-labelled). 88abd4d has it too.

- **Symptom:** An idle disk that was created after the backup kept 9 of its policy's 2,000 IOPS as its own limit, without an event.
- **Cause:** `RestoreReconciler::recover_disk` copied the attachment's rates, which are the current shares.
- **Fix:** Every attachment under an aggregated policy has the policy's token, and the recovered disk joins the policy whose token matches.
  If the backup lacks the policy, the disk keeps its share, and an event names the remedy.
  This was undone once, because it exposed more disks to [RESTORE-29](RESTORE-29-outdated-shares.md).
- **Test:** `RestoreSafety.RecoveredDiskRejoinsItsAggregatedPolicy`, `RestoreSafety.EventReportsAShareWhosePolicyIsNotInTheBackup`
  and `restore_freezes_aggregated_share.py`.
- **Cost:** The optional field `Attachment.policy_token`, in messages and state files. An attachment without a reservation that an earlier
  release's manager sent last lacks it, and is recovered as before.
