# VM-43: a crash within a completion broke the queue of a saved or migrated guest

Found by a review of the code (model-labelled). The fix of [VM-9](VM-9-save-around-restart.md) had left this case.

- **Symptom:** The agent was killed within a completion, and the guest continued on another host before it had reconnected. Its queue stopped after 33, 7 and 24
  of 40 requests, in 3 of 3 runs. A slot could also have the head of a completed request, which then ran again.
- **Cause:** `Virtqueue::complete_request` changes several available slots before it stores the used index. Only the inflight region repaired them,
  and a saved or migrated VM has none.
- **Fix:** The used ring's flags identify the completion while it changes slots. The shift runs in descending order, so it loses no other head.
  The next start of the queue finishes the shift, and repeats that request first.
- **Test:** `VirtqueueCrash.EachRequestCompletesOnceAfterTwoCrashesAtAnyStores` and `guests/crash_in_completion_loses_request.py`, whose front end is not QEMU.
- **Cost:** Two more stores in a completion that changes a slot. The virtio specification defines only bit 0 of those flags, which stays 0.
- **Rejected:** Storing the used index first lets the driver reuse the slot of an incomplete request. The used element cannot hold the record,
  because it needs its final value before that index.
