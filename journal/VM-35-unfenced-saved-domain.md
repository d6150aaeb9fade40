# VM-35: the hook refuses the restore of a domain that was never fenced

Found by an independent test of guests (model-labelled). A regression from [VM-1](VM-1-fenced-domain-returns.md).

- **Symptom:** A restore failed if the leader had ended during the save's detachment, or if the domain had once left that host with a backup connected.
- **Cause:** The only proof that an export had ended without force was the reply to the hook's own request.
- **Fix:** The detachment's transaction stores the export's generation in the disk's record, and `check-restore` returns it. The hook accepts it if it
  names the recorded socket, and that socket still existed when the domain stopped. A missing entry refuses the restore, so neither a manager of 88abd4d nor a metadata restore can admit a fenced VM.
- **Test:** `test_restore_after_an_admin_detachment_depends_on_force`. Both variants of `guests/hook_refuses_unfenced_saved_guest.py` failed before, and held in 3 of 3 runs.
- **Cost:** Up to 32 entries of a host's name and a number in the record of a libvirt disk.
- **Limits:** The refusal remains if a manager of 88abd4d made that detachment, if the socket was missing at the stop, or after a later export of that host or of 32 others has ended.
