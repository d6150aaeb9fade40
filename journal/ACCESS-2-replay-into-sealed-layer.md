# ACCESS-2 (partly fixed): A disk's host could erase its snapshots, and other hosts' clones

- **Found by:** a test of the guards on real processes, `owner_changes_snapshot_and_clone_with_replay.py` (model-labelled).
- **Symptom:** A `WriteReplay` with a trim in a sealed layer turned all 48 blocks of a snapshot and of its clone into zeros.
- **Cause:** A replay checked only the session and the group epoch. The layer, the view and the member's copied fences were checked only for I/O requests.
- **First change:** `IoService::check_request` authorizes each replayed write, which ends [ACCESS-3](ACCESS-3-replay-of-a-reader.md). A replay therefore waits until a new member has copied the fences, as a write does.
- **Fix:** A member skips a replayed write below `LayerTable.replayed_layer`. `SnapshotCreator` raises that with the seal only if **no honest replay can follow:** the sealing session says that it has replayed its log, which 0.3.0 does not,
  and every former host with an open window has handed over its whole log ([STALE-37](STALE-37-late-replay-log.md)). One such seal protects the disk's earlier snapshots too.
- **Cost:** two fields that 0.3.0 ignores. No snapshot waits or is refused.
- **Tests:** `RawReplay.Into*`. `ReplayAfterSeal.*` and `DetachedLog.OfASilentHostReachesTheLayerOfAnEarlierSnapshot` cover the two conditions. Without the second condition, the last one read older data.

| Option | Why not |
| --- | --- |
| Skip the write in every sealed layer. | Built and removed. A seal can precede an honest replay: [STALE-36](STALE-36-replay-skipped-in-sealed-layer.md). |
| Refuse the whole replay. | Not built. An inherited log would block its group's reads for good. |
| Raise the layer once the pool has been settled after the seal, whoever took it. | Not built. A paused host of 0.3.0 can still have the only record of a write (`ReplayAfterSeal.FailsAReadAfterTheLossOfBothCopies`). |

## What remains

A disk's latest snapshots stay exposed until its next one, if release 0.3.0 took them, or a former host's window was open without a confirmed release. A host that is already compromised can pass for 0.3.0.
A pool version would end the first and the last case. Every layer is exposed until the servers have polled its seal, and on a server of 0.3.0. `RawReplay.IntoALayerThatRelease030HasSealedChangesNothing` is the expected failure.
