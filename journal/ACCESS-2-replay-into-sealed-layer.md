# ACCESS-2: A disk's host could erase its snapshots, and other hosts' clones

- **Found by:** a test of the guards on real processes, `owner_changes_snapshot_and_clone_with_replay.py` (model-labelled).
- **Symptom:** A `WriteReplay` with a trim in a sealed layer turned all 48 blocks of a snapshot and of its clone into zeros.
- **Cause:** A replay checked only the session and the group epoch. The layer, the view and the member's copied fences were checked only for I/O requests.
- **Fix:** `IoService::check_request` authorizes each replayed write. A complete member of a group without `needs_tombstones` skips a write in a sealed layer, and the reply is `OK`, because an honest log may still have it.
  That needed [STALE-30](STALE-30-snapshot-beside-former-member.md) first: such replays had protected the snapshots of an attached disk.
- **Still open:** Any other member applies the write, so a forged replay can change a snapshot during a rebuild, a verification, or while the group relies on an unchecked store.
  At first every member skipped it, which caused stale reads: [STALE-36](STALE-36-replay-skipped-in-sealed-layer.md).
- **Option that was not built:** a refusal of the whole replay. An inherited log would then block its group's reads for good.
- **Cost:** a replay waits until a new member has copied the fences, as a write does. As for writes, a seal takes effect within the servers' poll of 1 s.
- **Tests:** `RawReplay.IntoASealedLayerChangesNothing`, and the expected failure `RawReplay.IntoASealedLayerOfAnUncheckedStoreChangesNothing`.
