# SPACE-28: Scattered trims fill a backfilling server (open)

- **Found by:** a review of SPACE-21 (model-labelled). Shown in the simulator only, with 64 KiB of memory and a blocked copy.
- **Symptom:** After 2,048 trims of holes, new data got `ENOSPC`. With `needs_tombstones`, the index reached 120% of its capacity, and the trims waited. Both ended with the copy.
- **Cause:** A backfilling member cannot merge tombstones, because a gap may hold data that it has yet to copy.
- **No fix was tried.** Omitting tombstones lets older data return, and holding trims breaks B3.
- **Test:** `TrimsDuringBackfill.*` has the expected failure.
- **Lead:** In that test the copy completes even at 120%. By the code, it may not if a whole page of data precedes the source's merged tombstones:
  `GroupSync::continue_page` ends the scan at the first range without room. A simulator run with 1,100 extents of data and 8,192 trims was stopped after 9 minutes, before its copy.
