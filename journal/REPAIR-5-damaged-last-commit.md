# REPAIR-5: a damaged last commit read as old data

Found by an independent test of the store (model-labelled).

- **Symptom:** With its other copy wiped, abandoned or damaged too, an acknowledged write was undone at health `ok`.
- **Cause:** A server replied as soon as a commit was durable. Take two runs: in one a power loss tears an unacknowledged write, and in the
  other the write is acknowledged and its block is damaged. The stores were identical, yet the first needs the older data and the second forbids it.
  No rule of recovery could be right in both. REPAIR-7, 10 and 12 have the same cause.
- **Fix:** A sync mark, in a page away from the log, is made durable between a commit and its replies. A commit above an intact mark
  was never acknowledged, so recovery discards it if a block fails. Any other one is durable, and its failed blocks are lost like any others. A damaged mark proves
  nothing, and counts as covering the commit. A log that ends below the mark makes the store outdated.
- **Rejected:** Returning `EIO` whenever the partner is gone made a really torn write cost its sector. Replying after the seal would let one fault damage
  both the block and the evidence, which are adjacent.
- **Also found:** With the new timing, a starved server kept a capacity estimate from its starvation, and stayed out. It now measures again once it runs.
- **Test:** `DamagedLastCommit`, `LastCommitTest`. `CrashModelTest` no longer excuses lost data of pending writes.
- **Cost:** A second durable write before each reply. The store benchmark's overwrites fell from 337-447 to 209-237 IOPS at depth 1, and from
  14,500-15,500 to 11,400-11,800 at depth 64 (two runs each, on a busy machine). A last commit that 88abd4d wrote stays ambiguous, and is treated as before.
