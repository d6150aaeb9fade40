# VM-41: a domain that stopped just after etcd lost its quorum did not start again

Found by an independent test of the host agent (model-labelled). A regression from [MOVE-8](MOVE-8-detach-of-running-vm.md).

- **Symptom:** The hook failed with "no leading manager answered" in 3 of 3 runs (C14, C15). A stop 20 s after the loss held.
- **Cause:** A leader steps down 5 s after its last commit. Until then it sent `is_detaching`, which it could neither commit nor withdraw.
- **Fix:** A detachment without force first commits an empty transaction.
- **Test:** `Detachment.LeavesTheExportUsableIfEtcdHasNoQuorum` and `guests/failed_detachment_blocks_start.py`.
  `Detachment.AcceptsNoClientUntilItsCommitIsDecided` asserted the bug, because its quorum was lost before the request. It now loses the quorum while the leader waits
  for the host's report, with the same assertions.
- **Cost:** One more etcd transaction per detachment.
- **Limit:** If the quorum or all managers fail between the two transactions, the VM still waits for a leader. The agent cannot know whether the second one applied.
