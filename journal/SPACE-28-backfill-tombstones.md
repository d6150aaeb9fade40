# SPACE-28: Scattered trims filled a backfilling server

- **Found by:** a review of SPACE-21 (model-labelled). Shown in the simulator only, with 64 KiB of memory and a blocked copy.
- **Symptom:** After 2,048 trims of holes, new data got `ENOSPC`. With `needs_tombstones`, the index reached 120% of its capacity, and the trims waited.
- **Cause:** A backfilling member merged no tombstones, because a gap may hold data that it has yet to copy.
- **Fix:** While tombstones take over 1% of its capacity, the [sweep](SPACE-29-forgotten-merges.md) lists the extents of all other members, and merges where they have only holes and confirmed tombstones.
- **Why it is safe:** The members of a group with live data together hold every acknowledged write below the sweep's watermark. The check covers the member's own tombstones too,
  because a write that it has missed may have replaced one.
- **Rejected:** Omitting tombstones lets older data return, and holding trims breaks B3.
- **Test:** `TrimsDuringBackfill.*`. It blocked the copy by dropping the extent lists, without which no merge is safe, and now drops the fetched data instead.
  Four cases of `TombstoneSweep.*` fail if the sweep skips the lists.
- **Cost:** Beyond that 1%, each other member sends at most 1,024 extents per 10 ms, outside its device queue. The limit of [SPACE-21](SPACE-21-scattered-trims.md) on undetected rollbacks
  now applies to backfilling members too. No new message or field.
- **Limits:** A tombstone between two extents of data takes its 168 bytes on every member. A write that waits holds back the watermark, and so its disk's later merges.

## Still open

An independent review (model-labelled) found that the sweep needs both the lists and an etcd quorum. Without either, the trims still keep new data out (S3, A4).
`TrimsDuringBackfill.LeaveRoomWithoutExtentLists` has the original fault, and `LeaveRoomWithoutAnEtcdQuorum` the other. Both are expected failures.
