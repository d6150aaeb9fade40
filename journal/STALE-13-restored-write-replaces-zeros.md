# STALE-13: A restored write replaced a later trim or write-zeroes

- **Found by:** an independent review of the changed tests (model-labelled). The fix of [STALE-1](STALE-1-recent-image-passes.md) caused it, and the seeds excused it.
- **Symptom:** A disk was zeroed while a rolled-back store served it. After the partner's return, 16 of 48 blocks had older data again.
- **Cause:** The lost write was a hole in the image. Hosts skip holes, and complete members store no tombstone there, so the partner's version was the newest.
  A merged tombstone could also cover such a hole, and then hid a write that nobody had zeroed.
- **Fix:** The map marks a group whose restarted store serves without a comparison (`needs_tombstones`). Hosts and servers then skip and merge nothing.
- **Test:** `ZeroingAfterRollback`, `StaleStore.MergedTombstonesDoNotHideAWriteThatThePartnerRestores`, `restored_write_undoes_zeroes.py`.
  The seeds' excuse ends at any later mutation again.
- **Cost:** While the mark lasts, a trim of holes costs one step and one extent per 8 MiB of each marked group. It lasts until no server is down, so remove a server
  that is gone. Earlier releases ignore it.
- **Second part:** A partner that returns without rejoining the group keeps its copy for 30 s after the mark has ended. When further failures made it a member,
  its write still replaced zeros (`StaleStore.APartnerThatRejoinsItsGroupLateDoesNotReplaceZeros`). Without the mark, a write is therefore not restored into a hole.
  It then stays lost, as it does without those failures. So does one whose rollback a server of an earlier release has let pass without the mark.
