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
- **Limit (from reading):** A partner that returns without rejoining the group keeps its copy for 30 s after the mark has ended. If a further failure makes it a
  member in that time, its write can still replace zeros of those 30 s. The map does not know when a copy is dropped.
