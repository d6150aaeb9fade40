# RESTORE-28: a restore makes a share of an aggregated limit permanent

Found by an independent test of the operator's tools (model-labelled). 88abd4d has it too. It is now reported, but open.

- **Symptom:** An idle disk that was created after the backup kept 9 of its policy's 2,000 IOPS as its own limit, without an event.
- **Cause:** `RestoreReconciler::recover_disk` copies the attachment's rates, which are the current shares.
- **Partial fix:** Every attachment under an aggregated policy has the policy's token, and its recovery causes an event that names the remedy.
- **Failed attempt:** The disk joined the policy whose token matched. That exposed it to the hang below, so it was undone.
- **Test:** `RestoreSafety.EventReportsAShareWhosePolicyIsNotInTheBackup`. `RestoreSafety.RecoveredDiskRejoinsItsAggregatedPolicy`
  and `restore_freezes_aggregated_share.py` are expected failures.
- **Cost:** The optional field `Attachment.policy_token`, in messages and state files. An attachment without a reservation that an earlier
  release's manager sent last lacks it, and has no event.

## RESTORE-29 (open): a restore while a host is down gives a running disk 1 byte/s

Found by an independent test of that attempt (model-labelled).

- **Symptom:** A disk that joined its policy had no completion in 29 s, with status `ok` (3 of 3 runs). A disk that the backup has as detached still does that, also at 88abd4d.
- **Cause:** The silent host's share is frozen at the backup's value, although it had confirmed 2.5%. `divide_rate` then has nothing available.
- **Fix (not tried):** If the shares exceed the total, let `rescale_shares` scale the frozen ones too. The attempt above could then return.
- **Test:** `restore_starves_recovered_disk.py --detached`, an expected failure.
