# REPAIR-10: a torn write waited for its dead partner

Found by an independent test of the store (model-labelled).

- **Symptom and cause:** I/O to the block waited without bound, because only the partner knew whether the write had been acknowledged.
- **Fix:** The [sync mark](REPAIR-5-damaged-last-commit.md) tells. A reply needs the mark, so a commit above it has had no reply, and no peer has
  seen it as durable. Discarding it equals a power loss just before it.
- **Test:** `TornCommit`. The `DamagedLastCommit.WaitsForThePartner` tests are the counterexamples, in which the wait must stay: an acknowledged
  commit, a damaged mark, and a commit of an earlier release. The script now also returns the sync mark to its earlier contents.
- **Cost:** That of the sync mark.
