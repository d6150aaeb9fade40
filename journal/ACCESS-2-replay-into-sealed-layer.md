# ACCESS-2 (open): A disk's host can erase its snapshots, and other hosts' clones

- **Found by:** a test of the guards on real processes, `owner_changes_snapshot_and_clone_with_replay.py` (model-labelled).
- **Symptom:** A `WriteReplay` with a trim in a sealed layer turned all 48 blocks of a snapshot and of its clone into zeros.
- **Cause:** A replay checked only the session and the group epoch. The layer, the view and the member's copied fences were checked only for I/O requests.
- **Change:** `IoService::check_request` authorizes each replayed write, which ends [ACCESS-3](ACCESS-3-replay-of-a-reader.md). A write in a sealed layer is still applied.
- **Built and removed:** a skip of such writes. It caused stale reads, because a seal can precede an honest replay: [STALE-36](STALE-36-replay-skipped-in-sealed-layer.md).
  A fix needs every seal to follow the replay. [STALE-30](STALE-30-snapshot-beside-former-member.md) does that for an upgraded host's attached disk. Hosts of 0.3.0 (a pool version) and a detached disk's late log remain.
- **Option that was not built:** a refusal of the whole replay. An inherited log would then block its group's reads for good.
- **Cost:** a replay waits until a new member has copied the fences, as a write does.
- **Tests:** the expected failures `RawReplay.IntoASealedLayer*`.
