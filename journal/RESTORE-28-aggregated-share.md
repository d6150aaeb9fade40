# RESTORE-28: a restore made a share of an aggregated limit permanent

Found by an independent test of the operator's tools (model-labelled). 88abd4d has it too.

- **Symptom:** An idle disk that was created after the backup kept 9 of its policy's 2,000 IOPS as its own limit, without an event.
- **Cause:** `RestoreReconciler::recover_disk` copied the attachment's rates, which are the current shares.
- **Fix:** Every attachment under an aggregated policy has the policy's token, as those with a reservation had. The recovered disk joins the policy
  whose token matches, so a host cannot name a policy of which it never had a disk. If the backup lacks the policy, the disk keeps its share,
  because the total for each disk would exceed the limit. An event then names the remedy.
- **Test:** `RestoreSafety.RecoveredDiskRejoinsItsAggregatedPolicy`, `RestoreSafety.EventReportsAShareWhosePolicyIsNotInTheBackup`
  and `tests/reproductions/deployment/restore_freezes_aggregated_share.py`.
- **Cost:** The optional field `Attachment.policy_token`, in messages and state files. An attachment without a reservation that an earlier
  release's manager sent last lacks it, and is recovered as before.
