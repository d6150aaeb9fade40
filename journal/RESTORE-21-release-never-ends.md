# RESTORE-21: a forced attachment after a restore never completes

Found by the simulator's seeds 155 and one other in 1,500.

- **Symptom and cause:** The new owner never got its export. It waits for the previous owner's release or a deadline, and only an update to
  one of the two hosts started that deadline's timer. After a restore, a host gets no update until it has sent its inventory.
- **Fix:** The deadline starts the timer itself.
- **Test:** `RestoreSafety.ForcedAttachmentCompletesAlthoughItPrecedesBothInventories`, which fails without the fix.
- **Cost:** None.
